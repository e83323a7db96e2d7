//! Clients of a block device: a blocking one, one that records a checked history, and a load
//! generator. They reach the device through a [`Transport`], and work with any NBD or
//! vhost-user-blk server.

mod client;
pub mod load;
mod nbd;
mod recorder;
mod transport;
mod vhost_user;

pub use client::BlockClient;
pub use recorder::{ClientGroup, GroupReport, Recorder, RecorderError, WorkloadOptions};
pub use transport::{ClientError, Command, CommandKind, Completion, Export, Transport, connect};
