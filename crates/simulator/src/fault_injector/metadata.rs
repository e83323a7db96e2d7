//! Random replacements of the manager's metadata.

use std::time::Duration;

use pipevol_manager::rules::{Records, prepare_restored_records};
use pipevol_protocol::View;
use rand::Rng;

use super::{FaultInjector, FaultKind, Repair, TAKEOVER_DURATION};
use crate::admin_client::AdminRequest;
use crate::checkers::CheckResult;
use crate::message::NodeId;
use crate::random::RandomExt;
use crate::simulation::Simulation;

/// How long a new leader waits for an absent node.
const WARM_UP_DURATION: Duration = Duration::from_secs(6);
const FORK_REQUEST_COUNT: u64 = 20;

impl FaultInjector {
    /// Copies the metadata, or else replaces it by that copy.
    pub(super) fn replace_metadata(
        &mut self,
        simulation: &mut Simulation,
        kind: FaultKind,
    ) -> CheckResult<Vec<Repair>> {
        // The checkers could not tell the outcome of a command that spans the replacement.
        let is_idle = simulation.administrator.is_idle() && simulation.operator.is_idle();
        let cluster = &mut simulation.cluster;
        let Some(copy) = self.metadata_copy.take_if(|_| is_idle) else {
            self.metadata_copy.get_or_insert_with(|| cluster.get_metadata().clone());
            return Ok(Vec::new());
        };
        cluster.restore_metadata(match kind {
            FaultKind::RestoredMetadata => {
                prepare_restored_records(copy).expect("the copy is valid")
            }
            FaultKind::EmptyMetadata => Records::new(),
            _ => copy,
        })?;
        Ok(vec![Repair::StartNode(NodeId::Manager), Repair::RecoverMetadata])
    }

    /// One controller and `replica` serve by themselves. Then they stop, and the other nodes continue from
    /// an unmarked copy of the earlier metadata.
    pub(super) fn fork_history(
        &mut self,
        simulation: &mut Simulation,
        replica: NodeId,
    ) -> CheckResult<Vec<Repair>> {
        let volume = self.random.choose_value(&simulation.list_volumes());
        let is_possible = simulation.administrator.is_idle()
            && !simulation.cluster.get_checkers().metadata.was_replaced;
        let Some(client) = simulation.find_client(volume, View::Head).filter(|_| is_possible)
        else {
            return Ok(Vec::new());
        };
        let (cluster, side) = (&mut simulation.cluster, [client.node, replica, NodeId::Manager]);
        cluster.remove_all_faults();
        self.metadata_copy = Some(cluster.get_metadata().clone());
        let cuts = cluster.partition_network(&side);
        restart_under_load(simulation, client.node, TAKEOVER_DURATION)?;

        side.into_iter().try_for_each(|node| simulation.cluster.kill_node(node))?;
        let mut repairs = self.replace_metadata(simulation, FaultKind::UnmarkedMetadata)?;
        simulation.cluster.discard_held_traffic();
        simulation.cluster.remove_cuts(&cuts);
        simulation.cluster.start_node(NodeId::Manager);
        let mut controllers = simulation.cluster.list_controller_nodes();
        controllers.retain(|node| *node != client.node);
        simulation.operator.queue_request(AdminRequest::for_attach(volume, Some(controllers[0])));
        for _ in 0..self.random.random_range(1..=2) {
            restart_under_load(simulation, controllers[0], WARM_UP_DURATION + TAKEOVER_DURATION)?;
        }
        repairs.extend(side.map(Repair::StartNode));
        Ok(repairs)
    }
}

fn restart_under_load(
    simulation: &mut Simulation,
    controller: NodeId,
    duration: Duration,
) -> CheckResult {
    simulation.cluster.kill_node(controller)?;
    simulation.cluster.start_node(controller);
    simulation.run_for(duration)?;
    simulation.workload.add_requests(FORK_REQUEST_COUNT);
    simulation.run_for(duration / 10)
}
