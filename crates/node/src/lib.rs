//! Controller and replica daemons.

mod controller;
mod descriptor_limit;
mod directory;
mod health;
mod link_connections;
mod link_timer;
mod memory_size;
mod replica;
mod stage_reporter;
mod ticks;

pub use controller::{ControllerError, HANDOVER_FORMAT, ProcessReplacer, run_controller};
pub use health::HealthListenError;
pub use replica::{ReplicaError, run_replica};
