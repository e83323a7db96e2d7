//! Seeded whole-cluster simulation.
//!
//! A [`Cluster`] runs the production state machines on a virtual network, disk and clock, and
//! checks the guarantees after every event. A [`Simulation`] adds clients and administrators.
//! [`run_seed`] derives a configuration, a workload and a fault schedule from one number.

mod admin_client;
mod checkers;
mod clock;
mod cluster;
mod environment;
mod fault_injector;
mod message;
mod planner;
mod random;
mod recorder;
mod releases;
mod runner;
mod simulation;
mod swarm;
mod workload;

pub use admin_client::{AdminRequest, AdminResult};
pub use checkers::{CheckResult, CheckerKind, Violation};
pub use cluster::{
    ChannelConfig, ClientInfo, Cluster, ClusterConfig, CommitFaults, Completion, Damage,
    DiskFaults, DiskImage, RequestQueue, Transport,
};
pub use environment::{NetworkFaults, Time};
pub use message::NodeId;
pub use pipevol_supervision::HandoverStep;
pub use recorder::{PathCounts, TraceSink, record_events};
pub use releases::OldNodes;
pub use runner::{PathStatistics, SeedReport, Summary, run_seed, run_seeds};
pub use simulation::{Simulation, VolumeConfig};
pub use workload::{Workload, WorkloadConfig};
