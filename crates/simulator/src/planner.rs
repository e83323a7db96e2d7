//! Chooses the administrator's next random command.

use pipevol_api::{AttachRequest, UpdateVolumeRequest};
use pipevol_manager::rules::{NodeAction, SnapshotAction, VolumeAction};
use pipevol_protocol::{View, VolumeId};
use pipevol_replication::STRIPE_BYTES;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::admin_client::AdminRequest;
use crate::message::NodeId;
use crate::random::{Random, RandomExt};
use crate::simulation::Simulation;

/// The first volume, its clone, and a sibling of that clone, which the manager creates from their base.
const MAX_VOLUME_COUNT: usize = 3;
const MAX_SNAPSHOT_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CommandKind {
    CreateSnapshot,
    DeleteSnapshot,
    AttachSnapshot,
    ListSnapshots,
    Revert,
    Clone,
    Resize,
    Verify,
    SetReplicaCount,
    Drain,
}

impl CommandKind {
    pub const ALL: &[Self] = &[
        Self::CreateSnapshot,
        Self::CreateSnapshot,
        Self::DeleteSnapshot,
        Self::AttachSnapshot,
        Self::ListSnapshots,
        Self::Revert,
        Self::Clone,
        Self::Resize,
        Self::Verify,
        Self::SetReplicaCount,
        Self::Drain,
    ];
}

pub(crate) struct CommandPlanner {
    kinds: Vec<CommandKind>,
    random: Random,
    /// Makes snapshot names and volume ids unique.
    command_count: u128,
    drained_node: Option<NodeId>,
    cloned_snapshot: Option<(VolumeId, String)>,
}

impl CommandPlanner {
    pub fn new(kinds: Vec<CommandKind>, random: Random) -> Self {
        Self { kinds, random, command_count: 1, drained_node: None, cloned_snapshot: None }
    }

    pub fn start_command(&mut self, simulation: &mut Simulation) {
        if simulation.administrator.is_idle() && simulation.operator.is_idle() {
            let is_revoked = |volume: &VolumeId| {
                let min_export = simulation.cluster.get_membership(*volume).min_export;
                simulation
                    .find_client(*volume, View::Head)
                    .is_some_and(|client| client.export < min_export)
            };
            if let Some(volume) = simulation.list_volumes().into_iter().find(is_revoked) {
                tracing::debug!("administrator attaches a revoked export again");
                simulation.start_admin_request(AdminRequest::Volume(volume, VolumeAction::Detach));
                return simulation.start_admin_request(AdminRequest::for_attach(volume, None));
            }
            let Some(&kind) = self.kinds.choose(&mut self.random) else { return };
            self.command_count += 1;
            for request in self.plan_requests(simulation, kind) {
                simulation.start_admin_request(request);
            }
        }
    }

    /// Returns the request that ends the current drain.
    pub fn take_uncordon_request(&mut self) -> Option<AdminRequest> {
        Some(AdminRequest::Node(self.drained_node.take()?, NodeAction::Uncordon))
    }

    fn plan_requests(
        &mut self,
        simulation: &mut Simulation,
        kind: CommandKind,
    ) -> Vec<AdminRequest> {
        let is_metadata_replaced = simulation.cluster.get_checkers().metadata.was_replaced;
        let volume = self.random.choose_value(&simulation.list_volumes());
        let (snapshots, nodes) =
            (&simulation.inventory[&volume], simulation.cluster.list_replica_nodes());
        let for_snapshot = |name: &str, action| AdminRequest::Snapshot(volume, name.into(), action);
        let for_update =
            |request| vec![AdminRequest::Volume(volume, VolumeAction::Update(request))];
        let kind = match kind {
            // The checkers could not tell the outcome of a command that recovery mode interrupts.
            _ if is_metadata_replaced && kind < CommandKind::Verify => return Vec::new(),
            CommandKind::CreateSnapshot if snapshots.len() >= MAX_SNAPSHOT_COUNT => {
                CommandKind::DeleteSnapshot
            }
            CommandKind::Clone if simulation.inventory.len() >= MAX_VOLUME_COUNT => {
                return Vec::new();
            }
            kind => kind,
        };
        match (kind, snapshots.keys().choose(&mut self.random)) {
            (CommandKind::Verify, _) => vec![AdminRequest::Verify(volume)],
            (CommandKind::Resize, _) => {
                let client = simulation.find_client(volume, View::Head);
                let size_bytes = client.map(|client| client.size_bytes + STRIPE_BYTES / 2);
                for_update(UpdateVolumeRequest { size_bytes, ..Default::default() })
            }
            (CommandKind::SetReplicaCount, _) => {
                let replica_count = self.random.random_range(1..=nodes.len().min(4) as u8);
                let observations = &mut simulation.cluster.get_checkers().observations;
                let min_replica_count =
                    observations.get_min_replica_count(volume).min(replica_count);
                observations.set_min_replica_count(volume, min_replica_count);
                let [replica_count, min_replica_count] =
                    [replica_count, min_replica_count].map(Some);
                for_update(UpdateVolumeRequest {
                    replica_count,
                    min_replica_count,
                    ..Default::default()
                })
            }
            (CommandKind::Drain, _) => vec![self.take_uncordon_request().unwrap_or_else(|| {
                let node = *self.drained_node.insert(self.random.choose_value(&nodes));
                AdminRequest::Node(node, NodeAction::Drain)
            })],
            (CommandKind::CreateSnapshot, _)
                if simulation.inventory.len() > 1 && !self.command_count.is_multiple_of(4) =>
            {
                let name = format!("snapshot-{}", self.command_count);
                vec![AdminRequest::SnapshotGroup(simulation.list_volumes(), name)]
            }
            (CommandKind::CreateSnapshot, _) | (_, None) => {
                vec![for_snapshot(
                    &format!("snapshot-{}", self.command_count),
                    SnapshotAction::Create,
                )]
            }
            (CommandKind::ListSnapshots, _) => vec![AdminRequest::ListSnapshots(volume)],
            (CommandKind::DeleteSnapshot, Some(name)) => {
                vec![
                    for_snapshot(name, SnapshotAction::Detach),
                    for_snapshot(name, SnapshotAction::Delete),
                ]
            }
            (CommandKind::AttachSnapshot, Some(name)) => {
                vec![for_snapshot(name, SnapshotAction::Attach(AttachRequest::default()))]
            }
            (CommandKind::Revert, Some(name)) => vec![
                AdminRequest::Volume(volume, VolumeAction::Detach),
                for_snapshot(name, SnapshotAction::Revert),
                AdminRequest::for_attach(volume, None),
            ],
            (CommandKind::Clone, Some(name)) => {
                let clone = VolumeId(self.command_count);
                let earlier = self.cloned_snapshot.take().filter(|(source, name)| {
                    simulation.inventory.get(source).is_some_and(|names| names.contains_key(name))
                });
                let (source, name) =
                    self.cloned_snapshot.insert(earlier.unwrap_or((volume, name.clone())));
                vec![
                    AdminRequest::for_clone(*source, name, clone),
                    AdminRequest::for_attach(clone, None),
                ]
            }
        }
    }
}
