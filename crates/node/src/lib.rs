//! Controller and replica daemons.

mod controller;
mod directory;
mod replica;

pub use controller::{ControllerError, run_controller};
pub use replica::{ReplicaError, run_replica};
