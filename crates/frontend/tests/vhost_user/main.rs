//! The vhost-user-blk device against a scripted guest.

mod control;
mod fuzz;
mod guest;
mod requests;
mod restart;
