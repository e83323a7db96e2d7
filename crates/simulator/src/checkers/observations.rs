//! What has crossed the network, and what the metadata store has committed.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound;

use pipevol_protocol::{
    BLOCK_SIZE, BlockIndex, BlockRange, Checksum, Content, DiskId, Epoch, Membership, Mutation,
    Position, Progress, Request, Response, Sequence, ShardIndex, ShardKey, ShardState,
    StoreRequest, StoreResponse, VolumeId, VolumeSpec,
};
use pipevol_replication::STRIPE_BYTES;

use crate::environment::Time;
use crate::message::Route;

pub(super) const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;

/// Names one connection in the same way at both of its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LinkKey {
    pub disk: DiskId,
    pub key: ShardKey,
    pub epoch: Epoch,
    pub(super) connection: u64,
}

impl LinkKey {
    pub fn new(disk: DiskId, key: ShardKey, epoch: Epoch, route: Route) -> Self {
        Self { disk, key, epoch, connection: route.connection }
    }
}

/// A mutation without its data.
pub(super) enum Effect {
    Write(BlockIndex, Vec<Checksum>),
    Trim(BlockRange),
    ChangeCatalog,
}

impl Effect {
    pub fn find_content(&self, block: BlockIndex) -> Option<Content> {
        match self {
            Self::Write(first, checksums) => {
                checksums.get(block.checked_sub(*first)? as usize).copied().map(Content::Data)
            }
            Self::Trim(range) => range.contains(&block).then_some(Content::Zero),
            Self::ChangeCatalog => None,
        }
    }
}

impl From<&Mutation> for Effect {
    fn from(mutation: &Mutation) -> Self {
        match mutation {
            Mutation::Write { first_block, data } => {
                Self::Write(*first_block, data.checksums.to_vec())
            }
            Mutation::Trim(range) => Self::Trim(range.clone()),
            Mutation::ChangeCatalog(_) => Self::ChangeCatalog,
        }
    }
}

/// A takeover ends by committing watermarks of its own epoch.
pub(super) fn is_serving(membership: &Membership) -> bool {
    membership.watermarks.first().is_some_and(|watermark| watermark.epoch == membership.epoch)
}

/// The position through which a store has every mutation.
pub(super) fn get_complete_position(state: &ShardState) -> Position {
    state.lineage.rebuild.as_ref().map_or(state.position, |marker| marker.last_complete)
}

struct VolumeRecord {
    shard_count: u16,
    min_replica_count: u8,
    /// That of the latest assignment. It is higher than `min_replica_count` after a refused decrease.
    assigned_min_replica_count: u8,
    commits: Vec<(Time, Membership)>,
}

#[derive(Default)]
pub(crate) struct Observations {
    volumes: BTreeMap<VolumeId, VolumeRecord>,
    effects: BTreeMap<(ShardKey, Position), Effect>,
    /// The highest positions that each store has ever reported.
    progress: BTreeMap<(DiskId, ShardKey), Progress>,
    /// The disks in each volume's latest assignment.
    placements: BTreeMap<VolumeId, Vec<DiskId>>,
}

impl Observations {
    pub fn list_volumes(&self) -> Vec<VolumeId> {
        self.volumes.keys().copied().collect()
    }

    pub fn is_registered(&self, volume: VolumeId) -> bool {
        self.volumes.contains_key(&volume)
    }

    pub fn get_shard_count(&self, volume: VolumeId) -> u16 {
        self.volumes[&volume].shard_count
    }

    pub fn get_min_replica_count(&self, volume: VolumeId) -> u8 {
        self.volumes[&volume].min_replica_count
    }

    pub fn get_assigned_min_replica_count(&self, volume: VolumeId) -> u8 {
        self.volumes[&volume].assigned_min_replica_count
    }

    /// Call before a decrease is requested, and after an increase has reached the controller.
    pub fn set_min_replica_count(&mut self, volume: VolumeId, count: u8) {
        self.volumes.entry(volume).and_modify(|record| record.min_replica_count = count);
    }

    pub fn get_membership(&self, volume: VolumeId) -> Option<&Membership> {
        Some(&self.list_commits(volume).last()?.1)
    }

    pub(super) fn register_volume(&mut self, volume: VolumeId, shard_count: u16) {
        self.volumes.insert(
            volume,
            VolumeRecord {
                shard_count,
                min_replica_count: 1,
                assigned_min_replica_count: 1,
                commits: Vec::new(),
            },
        );
    }

    pub fn iter_shards(&self, volume: VolumeId) -> impl Iterator<Item = ShardKey> + use<> {
        (0..self.get_shard_count(volume))
            .map(move |index| ShardKey { volume, shard: ShardIndex(index) })
    }

    /// The shard of the volume's block `block`, and its index there.
    pub(super) fn locate_block(&self, volume: VolumeId, block: u64) -> (ShardKey, BlockIndex) {
        const STRIPE_BLOCKS: u64 = STRIPE_BYTES / BLOCK_BYTES;
        let (stripe, shard_count) =
            (block / STRIPE_BLOCKS, u64::from(self.get_shard_count(volume)));
        let key = ShardKey { volume, shard: ShardIndex((stripe % shard_count) as u16) };
        (key, stripe / shard_count * STRIPE_BLOCKS + block % STRIPE_BLOCKS)
    }

    pub fn list_commits(&self, volume: VolumeId) -> &[(Time, Membership)] {
        &self.volumes[&volume].commits
    }

    pub(super) fn list_members(&self, volume: VolumeId) -> &[DiskId] {
        self.get_membership(volume).map_or(&[], |membership| &membership.healthy_set)
    }

    /// The members of `membership` that were none when its history last served.
    pub(super) fn list_foreign_members(
        &self,
        volume: VolumeId,
        membership: &Membership,
    ) -> Vec<DiskId> {
        let epoch = membership.get_served_stamp().epoch;
        let served = self.list_commits(volume).iter().rfind(|(_, commit)| commit.epoch == epoch);
        let mut members = membership.healthy_set.clone();
        members.retain(|disk| served.is_some_and(|(_, commit)| !commit.healthy_set.contains(disk)));
        members
    }

    pub(super) fn get_progress(&self, disk: DiskId, key: ShardKey) -> Progress {
        self.progress.get(&(disk, key)).copied().unwrap_or_default()
    }

    pub(super) fn iter_progress(&self) -> impl Iterator<Item = (DiskId, ShardKey, Progress)> {
        self.progress.iter().map(|(&(disk, key), progress)| (disk, key, *progress))
    }

    /// The mutations above `after` and up to `through`, newest first.
    pub(super) fn iter_effects(
        &self,
        key: ShardKey,
        after: Position,
        through: Position,
    ) -> impl Iterator<Item = &Effect> + Clone {
        let range = (Bound::Excluded((key, after)), Bound::Included((key, through)));
        self.effects.range(range).rev().map(|(_, effect)| effect)
    }

    /// Whether a store of `volume` on `disk` would be the leftover of a removed replica.
    pub fn is_removed_replica(&self, volume: VolumeId, disk: DiskId) -> bool {
        self.placements.get(&volume).is_some_and(|disks| !disks.contains(&disk))
            && !self.list_members(volume).contains(&disk)
    }

    pub(super) fn record_placement(&mut self, spec: &VolumeSpec) {
        self.placements.insert(spec.id, spec.replicas.iter().map(|replica| replica.disk).collect());
        self.volumes
            .entry(spec.id)
            .and_modify(|record| record.assigned_min_replica_count = spec.min_replica_count);
    }

    pub(super) fn record_membership(
        &mut self,
        now: Time,
        volume: VolumeId,
        membership: Membership,
    ) {
        self.volumes.entry(volume).and_modify(|record| record.commits.push((now, membership)));
    }

    /// Returns the mutations in `request` that no earlier frame has carried.
    pub(super) fn record_mutations<'a>(
        &mut self,
        link: LinkKey,
        request: &'a Request,
    ) -> Vec<(Position, &'a Mutation)> {
        let mut new_mutations = Vec::new();
        if let Request::Store(StoreRequest::Mutate { first_sequence, mutations }) = request {
            for (mutation, sequence) in mutations.iter().zip(first_sequence.0..) {
                let position = Position { epoch: link.epoch, sequence: Sequence(sequence) };
                if let Entry::Vacant(entry) = self.effects.entry((link.key, position)) {
                    entry.insert(mutation.into());
                    new_mutations.push((position, mutation));
                }
            }
        }
        new_mutations
    }

    pub(super) fn record_progress(&mut self, link: LinkKey, response: &Response) {
        let (held, durable) = match response {
            Response::Opened(opened) => (opened.state.position, opened.state.position),
            Response::Store(StoreResponse::Progress(progress)) => (progress.held, progress.durable),
            _ => return,
        };
        let highest = self.progress.entry((link.disk, link.key)).or_default();
        (highest.held, highest.durable) = (highest.held.max(held), highest.durable.max(durable));
    }
}
