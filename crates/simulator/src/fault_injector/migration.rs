//! Random live migrations: a start, the guest's switch or its end, a commit or an abort, and faults at any step.

use std::time::Duration;

use pipevol_api::AttachRequest;
use pipevol_manager::rules::VolumeAction;
use pipevol_protocol::{View, VolumeId};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{FaultInjector, FaultKind, Repair, may_move_volume};
use crate::admin_client::AdminRequest;
use crate::checkers::CheckResult;
use crate::cluster::ClientInfo;
use crate::message::NodeId;
use crate::random::RandomExt;
use crate::simulation::Simulation;

/// The steps follow each other within the few round trips that the start and the move take.
const MIN_STEP_INTERVAL: Duration = Duration::from_micros(100);
const MAX_STEP_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug)]
pub(super) struct Migration {
    volume: VolumeId,
    source: NodeId,
    destination: NodeId,
    remaining_step_count: u32,
}

impl FaultInjector {
    pub(super) fn start_migration(&mut self, simulation: &mut Simulation) -> Option<()> {
        let volume = self.random.choose_value(&simulation.list_volumes());
        let client = simulation.find_client(volume, View::Head);
        let source = client.filter(|_| may_move_volume(simulation))?.node;
        let others = simulation.cluster.list_controller_nodes().into_iter();
        let destination = others.filter(|node| *node != source).choose(&mut self.random)?;
        let node = Some(destination.to_string());
        let action =
            VolumeAction::Attach(AttachRequest { node, migrate: true, ..Default::default() });
        simulation.operator.queue_request(AdminRequest::Volume(volume, action));
        let remaining_step_count = self.random.random_range(1..=6);
        let migration = Migration { volume, source, destination, remaining_step_count };
        self.schedule_step(simulation, migration);
        Some(())
    }

    pub(super) fn execute_migration_step(
        &mut self,
        simulation: &mut Simulation,
        migration: Migration,
    ) -> CheckResult {
        let Migration { volume, source, destination, remaining_step_count } = migration;
        let victim = self.random.choose_value(&[source, source, destination, NodeId::Manager]);
        let queue_command = |simulation: &mut Simulation, action| {
            simulation.operator.queue_request(AdminRequest::Volume(volume, action));
        };
        match self.random.random_range(0..12) {
            0..3 => close_clients(simulation, volume, source, destination),
            3 => {
                close_clients(simulation, volume, destination, destination);
                queue_command(simulation, VolumeAction::AbortMigration);
            }
            4 => queue_command(simulation, VolumeAction::AbortMigration),
            5 | 6 => queue_command(simulation, VolumeAction::CommitMigration),
            7 => simulation.cluster.reset_links(destination, || self.random.random()),
            8 => {
                simulation.cluster.begin_handover(self.random.choose_value(&[source, destination]))
            }
            _ => {
                let kind = self.random.choose_value(&[
                    FaultKind::Crash,
                    FaultKind::Crash,
                    FaultKind::PowerLoss,
                    FaultKind::Pause,
                    FaultKind::Isolation,
                ]);
                if let Some(repair) =
                    self.inject_node_fault(&mut simulation.cluster, kind, victim)?
                {
                    self.schedule_repair(simulation.cluster.get_time(), repair);
                }
            }
        }
        let remaining_step_count = remaining_step_count - 1;
        self.schedule_step(simulation, Migration { remaining_step_count, ..migration });
        Ok(())
    }

    /// A burst of requests precedes each step.
    fn schedule_step(&mut self, simulation: &mut Simulation, migration: Migration) {
        let now = simulation.cluster.get_time();
        if migration.remaining_step_count > 0 {
            let interval = self.random.sample_log_uniform(MIN_STEP_INTERVAL, MAX_STEP_INTERVAL);
            let lead = self.random.sample_log_uniform(MIN_STEP_INTERVAL / 10, interval);
            let count = self.random.random_range(0..20);
            self.repairs.push((now + interval - lead, Repair::AddRequests(count)));
            self.repairs.push((now + interval, Repair::ContinueMigration(migration)));
        }
    }
}

/// The virtual machine on `node` ends, provided that the destination's has started.
fn close_clients(simulation: &mut Simulation, volume: VolumeId, node: NodeId, destination: NodeId) {
    let cluster = &mut simulation.cluster;
    if [node, destination].into_iter().all(|node| cluster.is_migrating(node, volume)) {
        tracing::debug!("guest of a migration ends on one host");
        let is_closed = |client: &ClientInfo| {
            (client.node, client.volume, client.view) == (node, volume, View::Head)
        };
        for client in Vec::from_iter(cluster.iter_clients().filter(is_closed)) {
            cluster.abandon_connection(&client);
        }
    }
}
