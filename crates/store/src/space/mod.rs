//! Allocation and release of slots and index pages.

pub mod bitmap;
pub mod budget;
pub mod defragmenter;
pub mod loan;
pub mod monitor;
pub mod pages;
pub mod policy;
pub mod release;
pub mod reserve;
pub mod retries;
pub mod slots;
