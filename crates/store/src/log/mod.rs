//! The metadata log: one record for each batch of requests, written beside the batch's data.

pub mod reader;
pub mod record;
pub mod replay;
pub mod reserve;
pub mod routing;
pub mod sync;
pub mod writeback;
pub mod writer;
