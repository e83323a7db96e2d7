//! Combinations of faults. In each, some member keeps every acknowledged write, so the history must
//! be linearizable throughout.

use std::time::Duration;

use anyhow::{Context, Result};
use pipevol::block_on;
use pipevol_api::{AttachRequest, NodeRole};
use pipevol_bench::WorkloadOptions;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::Serialize;

use super::faults::{ActiveFault, DISK_FAULTS, Fault, PROCESS_FAULTS, STALL_FAULTS};
use super::harness::{Harness, REPLICA_COUNT};
use crate::commands::temporary_volume::VOLUME_NAME;

const LOSSLESS_FAULTS: &[&[Fault]] = &[PROCESS_FAULTS, STALL_FAULTS];
const ALL_FAULTS: &[&[Fault]] = &[PROCESS_FAULTS, STALL_FAULTS, DISK_FAULTS];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// A process, network or disk fault on one replica
    OneReplica,
    /// Such faults on two replicas at once
    TwoReplicas,
    /// Process and network faults on all replicas at once
    AllReplicas,
    /// Run on one replica, kill it, and restart the stale replicas first
    LastSurvivor,
    /// Kill the controller, a source or the target soon after a wiped replica returns
    InterruptedRebuild,
    /// Create and delete snapshots while a replica has a fault
    Snapshot,
    /// Clone a snapshot and revert to it while a replica has a fault
    Revert,
    /// Close connections with requests outstanding, while a replica stalls and others keep writing
    AbandonedWrites,
    /// Faults on the manager and on one replica at once
    Manager,
    /// Pause or cut off the controller
    ControllerStall,
    /// Kill the controller while its writes reach only some replicas
    ControllerRestart,
    /// Attach elsewhere by force while clients still use the old controller
    Takeover,
    /// Kill every process at once, and first restart a replica from an old image
    KillAll,
}

impl Scenario {
    pub fn restarts_controller(self) -> bool {
        matches!(
            self,
            Self::LastSurvivor | Self::InterruptedRebuild | Self::ControllerRestart | Self::KillAll
        )
    }
}

impl Harness {
    pub fn run_scenario(&mut self, scenario: Scenario) -> Result<()> {
        let mut replicas = self.volume.cluster.list_node_names(NodeRole::Replica);
        replicas.shuffle(&mut self.random);
        let replicas: [&str; REPLICA_COUNT] = std::array::from_fn(|index| &*replicas[index]);
        let controller = &*self.volume.attachment.controller.clone();
        let manager = &*self.volume.cluster.list_node_names(NodeRole::Manager).remove(0);
        let faults = match scenario {
            Scenario::OneReplica => self.begin_tolerated_faults(&replicas[..1])?,
            Scenario::TwoReplicas => self.begin_tolerated_faults(&replicas[..2])?,
            Scenario::AllReplicas => self.begin_random_faults(&replicas, LOSSLESS_FAULTS)?,
            Scenario::LastSurvivor => self.kill_last_survivor(replicas, controller)?,
            Scenario::InterruptedRebuild => self.interrupt_rebuild(replicas, controller)?,
            Scenario::Snapshot => {
                let faults = self.begin_random_faults(&replicas[..1], ALL_FAULTS)?;
                self.replace_snapshot()?;
                faults
            }
            Scenario::Revert => {
                self.replace_snapshot()?;
                self.check_snapshot()?;
                let faults = self.begin_tolerated_faults(&replicas[..1])?;
                self.check_clone()?;
                self.revert_volume()?;
                faults
            }
            Scenario::AbandonedWrites => {
                let clients = self.start_clients(WorkloadOptions::default())?;
                let faults = self.begin_random_faults(&replicas[..1], &[STALL_FAULTS])?;
                self.sleep_briefly()?;
                drop(clients);
                faults
            }
            Scenario::Manager => {
                self.begin_random_faults(&[manager, replicas[0]], LOSSLESS_FAULTS)?
            }
            Scenario::ControllerStall => {
                self.begin_random_faults(&[controller], &[STALL_FAULTS])?
            }
            Scenario::ControllerRestart => {
                let mut faults = self.begin_random_faults(&replicas[..1], LOSSLESS_FAULTS)?;
                self.sleep_briefly()?;
                faults.push(self.begin_fault(controller, Fault::Kill)?);
                faults
            }
            Scenario::Takeover => return self.force_takeover(replicas[0], controller),
            Scenario::KillAll => self.kill_all(replicas)?,
        };
        self.end_faults(faults)
    }

    /// Gives each node a fault from a random one of `groups`.
    fn begin_random_faults(
        &mut self,
        nodes: &[&str],
        groups: &[&[Fault]],
    ) -> Result<Vec<ActiveFault>> {
        let mut faults = Vec::new();
        for node in nodes {
            let group = groups.choose(&mut self.random).context("no fault group is given")?;
            let fault = *group.choose(&mut self.random).context("the fault group is empty")?;
            if fault == Fault::RestoreImage {
                self.save_image(node)?;
            }
            faults.push((node, fault));
        }
        faults.into_iter().map(|(node, fault)| self.begin_fault(node, fault)).collect()
    }

    /// The volume must serve requests while these faults last.
    fn begin_tolerated_faults(&mut self, replicas: &[&str]) -> Result<Vec<ActiveFault>> {
        let faults = self.begin_random_faults(replicas, ALL_FAULTS)?;
        self.wait_for_progress()?;
        Ok(faults)
    }

    fn end_faults(&mut self, mut faults: Vec<ActiveFault>) -> Result<()> {
        faults.shuffle(&mut self.random);
        self.sleep_randomly()?;
        faults.into_iter().try_for_each(|fault| {
            self.end_fault(fault)?;
            self.sleep_briefly()
        })
    }

    fn sleep_briefly(&mut self) -> Result<()> {
        let duration = Duration::from_millis(self.random.random_range(0..500));
        self.sleep_for(duration)
    }

    fn kill_last_survivor(
        &mut self,
        [survivor, stale @ ..]: [&str; REPLICA_COUNT],
        controller: &str,
    ) -> Result<Vec<ActiveFault>> {
        let mut faults = self.begin_random_faults(&stale, &[PROCESS_FAULTS])?;
        self.wait_for_progress()?;
        let last_fault = self.begin_fault(survivor, Fault::Kill)?;
        if self.random.random() {
            faults.push(self.begin_fault(controller, Fault::Kill)?);
        }
        self.end_faults(faults)?;
        Ok(vec![last_fault])
    }

    fn interrupt_rebuild(
        &mut self,
        [target, source, _]: [&str; REPLICA_COUNT],
        controller: &str,
    ) -> Result<Vec<ActiveFault>> {
        let wipe = self.begin_fault(target, Fault::WipeDisk)?;
        self.wait_for_progress()?;
        self.end_fault(wipe)?;
        self.sleep_briefly()?;
        let mut nodes = [target, source, controller];
        nodes.shuffle(&mut self.random);
        let node_count = self.random.random_range(1..=nodes.len());
        self.begin_random_faults(&nodes[..node_count], &[&[Fault::Kill]])
    }

    fn kill_all(
        &mut self,
        [restored, others @ ..]: [&str; REPLICA_COUNT],
    ) -> Result<Vec<ActiveFault>> {
        self.save_image(restored)?;
        self.log_step("  kill every node");
        self.volume.cluster.kill_all_nodes()?;
        self.end_fault(self.begin_fault(restored, Fault::RestoreImage)?)?;
        let nodes: Vec<_> = self.iter_nodes().filter(|node| !others.contains(node)).collect();
        self.volume.cluster.start_nodes(&nodes)?;
        self.begin_random_faults(&others, &[&[Fault::Kill]])
    }

    fn force_takeover(&mut self, replica: &str, old_controller: &str) -> Result<()> {
        // Stalled writes would soon fill the queues of the main clients, and end their reads.
        let options = WorkloadOptions { read_percent: 100, queue_depth: 16, ..Default::default() };
        let old_readers = self.start_clients(options)?;
        let mut faults = Vec::new();
        match self.random.random_range(0..4) {
            0 => {}
            1 => faults = self.begin_random_faults(&[old_controller], LOSSLESS_FAULTS)?,
            _ => self.partition_nodes(&[old_controller, replica]),
        }
        let controllers = self.volume.cluster.list_node_names(NodeRole::Controller);
        let node = controllers.into_iter().find(|name| name != old_controller);
        self.log_step(&format!("  take the volume from {old_controller}"));
        let request = AttachRequest { node, force: true, ..Default::default() };
        self.volume.attachment = block_on(self.volume.client.attach_volume(VOLUME_NAME, &request))?;
        let old_clients = self.replace_clients()?;
        self.end_faults(faults)?;
        self.volume.cluster.get_network().heal();
        // The old controller may fail these requests or disconnect, but must not leave them open.
        old_clients
            .into_iter()
            .chain([old_readers])
            .try_for_each(|group| Ok(group.stop().map(drop)?))
    }

    fn partition_nodes(&self, side: &[&str]) {
        self.log_step(&format!("  cut off {}", side.join(" and ")));
        for other in self.iter_nodes().filter(|node| !side.contains(node)) {
            side.iter().for_each(|node| self.volume.cluster.get_network().cut(node, other));
        }
    }
}
