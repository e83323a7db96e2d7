//! The process's limit of file descriptors, and the share of it that channels may use.

use std::sync::Arc;

use rustix::process::{Resource, getrlimit};
use tokio::sync::Semaphore;

/// Channels have one descriptor in this many. A link works without them.
const CHANNEL_SHARE_DIVISOR: u64 = 16;
const MAX_NODE_CHANNEL_COUNT: u64 = 4096;

pub fn get_descriptor_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

pub fn get_channel_limit() -> u64 {
    MAX_NODE_CHANNEL_COUNT.min(get_descriptor_limit() / CHANNEL_SHARE_DIVISOR)
}

/// Each channel of the node holds one permit.
pub fn create_channel_permits() -> Arc<Semaphore> {
    Arc::new(Semaphore::new(get_channel_limit() as usize))
}
