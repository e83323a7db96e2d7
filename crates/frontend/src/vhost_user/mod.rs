//! The back end of a vhost-user-blk device, with split virtqueues.
//!
//! The client, usually a virtual machine monitor, configures a [`Device`] with [`Message`]s on a Unix
//! socket. Requests bypass the socket: the caller runs each started [`Queue`], on any thread, through
//! its [`QueueWorker`].
//!
//! The guest can change shared memory at any time. Each value is therefore copied out once, and only
//! the copy is validated and used.

mod block;
mod chain;
mod device;
mod dirty_log;
mod inflight;
mod mapping;
mod memory;
mod message;
mod notifier;
mod queue;
mod ring;
mod worker;

use std::io;

pub use block::{Export, PayloadAllocator};
pub use device::{Device, InheritedDevice, MAX_QUEUE_COUNT, StartedQueue};
pub use mapping::{MappingQuota, release_inherited_mappings};
pub use message::{InheritedMessage, Message, MessageReader};
pub use queue::{GuestRequest, Queue, ReplyContext};
pub use worker::QueueWorker;

/// An invalid message. The caller must close the connection.
#[derive(Debug, thiserror::Error)]
pub enum ProtocolError {
    #[error("unsupported request {0}")]
    UnsupportedRequest(u32),
    #[error("invalid {name}: {value}")]
    InvalidValue { name: &'static str, value: u64 },
    #[error("the message has no file descriptor")]
    MissingFile,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// An error that no request's status can report. It stops the queue until the client restarts it.
#[derive(Debug, thiserror::Error)]
pub enum QueueError {
    #[error("the available ring announces {0} requests, more than the queue size")]
    AvailableCount(u16),
    #[error("descriptor {0} is outside its table or outside guest memory")]
    DescriptorIndex(u16),
    #[error("a descriptor chain has a cycle or more than {0} descriptors")]
    ChainLength(usize),
    #[error("an indirect descriptor table contains another")]
    NestedIndirectTable,
    #[error("a descriptor chain does not end in a writable status byte")]
    MissingStatus,
    #[error("a shared memory file was truncated, or its file system is full")]
    MemoryFault,
    #[error("cannot signal the client, for which an eventfd needs Linux AIO: {0}")]
    Notification(#[from] io::Error),
}

fn check_value(
    name: &'static str,
    value: impl Into<u64>,
    is_valid: bool,
) -> Result<(), ProtocolError> {
    if is_valid { Ok(()) } else { Err(ProtocolError::InvalidValue { name, value: value.into() }) }
}
