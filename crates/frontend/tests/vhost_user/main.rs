//! The vhost-user-blk device against a scripted guest.

mod control;
mod dirty_log;
mod fuzz;
mod guest;
mod requests;
mod restart;
