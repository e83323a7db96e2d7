//! Block devices for the NBD exports of this host.
//!
//! The kernel's NBD driver talks to the controller directly. The *mapper* ([`run_mapper`]) is a
//! privileged service outside the data path: it creates devices, replaces a dead socket and passes
//! on resizes. Commands and the CSI plugin reach it through a [`MapperClient`].
//!
//! The mapper has no cluster credential. It learns an export's id, size and I/O timeout in the NBD
//! handshake, and stores what a device maps in that device's backend identifier. The kernel creates both
//! in one step, so a kill never separates them. See journal/volume-map.md.

mod client;
mod device;
mod export;
mod messages;
mod netlink;
mod records;
mod registry;
mod server;
mod sysfs;

pub use client::MapperClient;
pub use messages::{Device, ErrorKind, Health, MapError, MapRequest, Request};
pub use server::run_mapper;

pub const DEFAULT_SOCKET_PATH: &str = "/run/pipevol-mapper/mapper.sock";
