//! What nodes do with their assignments and report to the manager, without I/O. The daemons and the
//! simulator both run it.
//!
//! A controller node passes its assignments through an [`AssignmentTracker`] to one
//! [`VolumeDriver`] for each volume, and the requests of each client through a [`pipeline::Pipeline`]. A replica node keeps a [`StoreInventory`], and
//! [`VolumeMarkers`] on each disk.

mod assignment_tracker;
mod handover;
mod markers;
mod migration_source;
pub mod pipeline;
mod store_inventory;
#[cfg(test)]
mod tests;
mod volume_driver;

pub use assignment_tracker::{AssignmentTracker, is_cache_confirmed};
pub use handover::{Handover, HandoverAction, HandoverObstacle, HandoverStep};
pub use markers::VolumeMarkers;
pub use migration_source::HeadClients;
pub use store_inventory::StoreInventory;
pub use volume_driver::{DriverAction, VolumeDriver};
