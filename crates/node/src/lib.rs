//! Controller and replica daemons.

mod controller;
mod directory;

pub use controller::{ControllerError, run_controller};
