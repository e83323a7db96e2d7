//! Random valid requests of every kind.

use pipevol_protocol::*;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::driver::{ALL_BLOCKS, FIRST_TOKEN, get_block};
use super::model::Model;

pub struct Workload {
    pub random: SmallRng,
    block_count: u64,
    /// Few other mutations let deltas build up; many exercise the catalog.
    write_percent: u32,
    earlier_catalogs: Vec<Catalog>,
}

impl Workload {
    pub fn new(mut random: SmallRng) -> Self {
        let block_count = *[6, 40, 250].choose(&mut random).unwrap();
        let write_percent = *[60, 90, 99].choose(&mut random).unwrap();
        Self { random, block_count, write_percent, earlier_catalogs: Vec::new() }
    }

    pub fn generate_request(&mut self, model: &Model, tag: Tag) -> StoreRequest {
        let ShardState { position, catalog, .. } = &model.state;
        let (snapshot, token) = (self.choose_snapshot(), FIRST_TOKEN);
        let view = *[View::Head, View::Snapshot(snapshot)].choose(&mut self.random).unwrap();
        let recent =
            Sequence(position.sequence.0.saturating_sub(self.random.random_range(0..9u64).pow(2)));
        let is_rare = self.random.random_range(0..100) >= self.write_percent - 10;
        match self.random.random_range(0..40) {
            0..2 => StoreRequest::Sync { through: recent },
            2 => StoreRequest::SyncAll { tag },
            3..8 => StoreRequest::Read { tag, view, range: self.choose_range(30) },
            8 if self.random.random() => {
                let [base, snapshot] = [(); 2].map(|()| self.choose_existing_snapshot(catalog));
                let range = self.choose_range(1 << 30);
                StoreRequest::ListDifferences { tag, base, snapshot, range }
            }
            8 => StoreRequest::ListAllocated { tag, view, range: self.choose_range(1 << 30) },
            9..11 => {
                StoreRequest::ListChanged { tag, since: recent, range: self.choose_range(1 << 30) }
            }
            11..13 => {
                let (limit, verifies_data) =
                    (self.random.random_range(1..200), self.random.random());
                StoreRequest::Scan {
                    tag,
                    ranges: self.choose_ranges(),
                    limit,
                    verifies_data,
                    reuse: None,
                }
            }
            13 => StoreRequest::ReadVersions {
                tag,
                keys: (0..9).map(|_| self.choose_key(catalog)).collect(),
            },
            14 => StoreRequest::Repair {
                tag,
                token,
                ranges: self.choose_ranges(),
                versions: Vec::new(),
            },
            15..18 if is_rare => {
                let versions =
                    (0..5).map(|_| (self.choose_key(catalog), self.choose_run())).collect();
                StoreRequest::Repair { tag, token, ranges: Vec::new(), versions }
            }
            18..20 if is_rare => {
                self.earlier_catalogs.push(catalog.clone());
                let catalog = self.earlier_catalogs.choose(&mut self.random).unwrap().clone();
                let position = Position { epoch: position.epoch.successor(0), sequence: recent };
                StoreRequest::Reset(Box::new(ShardState {
                    position,
                    catalog,
                    ..Default::default()
                }))
            }
            20 => StoreRequest::SetLineage(Lineage {
                epoch_ends: vec![*position],
                ..Default::default()
            }),
            21 => StoreRequest::SetFence(Fence { epoch: Epoch(tag.0), owner: OwnerId(1) }),
            22 => StoreRequest::GetUsage { tag },
            24 => StoreRequest::SetRecordCopy(EncodedRecordCopy(
                vec![7; tag.0 as usize % 4 * 300].into(),
            )),
            23 if catalog.get_generation(View::Snapshot(snapshot)).is_some() => {
                StoreRequest::Clone {
                    tag,
                    snapshot,
                    volume: VolumeId(self.random.random_range(2..5)),
                }
            }
            25..27 if is_rare => {
                let max_length = *[5, 100, 1 << 30].choose(&mut self.random).unwrap();
                let trims = (0..self.random.random_range(0..2))
                    .map(|_| self.choose_key(catalog).generation);
                let range = LostRange {
                    trimmed_generations: trims.collect(),
                    blocks: self.choose_range(max_length),
                    stamp: recent,
                    has_read_error: false,
                };
                StoreRequest::SetLostRange { tag, token, range, is_lost: self.random.random() }
            }
            _ => {
                let mutations =
                    (0..self.random.random_range(1..8)).map(|_| self.choose_mutation()).collect();
                StoreRequest::Mutate { first_sequence: position.sequence.successor(), mutations }
            }
        }
    }

    pub fn choose_mutation(&mut self) -> Mutation {
        if self.random.random_range(0..100) < self.write_percent {
            return Mutation::Write { first_block: self.choose_block(), data: self.choose_data() };
        }
        Mutation::ChangeCatalog(match self.random.random_range(0..24) {
            0..6 => return Mutation::Trim(self.choose_range(3)),
            6..9 => return Mutation::Trim(self.choose_range(40)),
            9 => return Mutation::Trim(self.choose_range(1 << 30)),
            10..18 => CatalogChange::CreateSnapshot(self.choose_snapshot()),
            18..21 => CatalogChange::DeleteSnapshot(self.choose_snapshot()),
            21..23 => CatalogChange::Revert(self.choose_snapshot()),
            _ => CatalogChange::AdvanceHead(Generation(self.random.random_range(0..20))),
        })
    }

    fn choose_snapshot(&mut self) -> SnapshotId {
        SnapshotId(self.random.random_range(0..4))
    }

    /// Returns an absent one if `catalog` has none.
    fn choose_existing_snapshot(&mut self, catalog: &Catalog) -> SnapshotId {
        catalog.snapshots.choose(&mut self.random).map_or(SnapshotId(0), |snapshot| snapshot.0)
    }

    fn choose_block(&mut self) -> BlockIndex {
        match self.random.random_range(0..30) {
            0 => ALL_BLOCKS.end / self.random.random_range(1..4) - 5,
            1..4 => 3,
            _ => self.random.random_range(0..self.block_count),
        }
    }

    fn choose_range(&mut self, max_length: u64) -> BlockRange {
        let start = self.choose_block();
        start..ALL_BLOCKS.end.min(start + self.random.random_range(1..=max_length))
    }

    fn choose_ranges(&mut self) -> Vec<BlockRange> {
        let mut ends: Vec<_> =
            (0..6).map(|_| self.choose_block()).chain([ALL_BLOCKS.end]).collect();
        ends.sort();
        ends.dedup();
        ends.chunks_exact(2).map(|pair| pair[0]..pair[1]).collect()
    }

    fn choose_key(&mut self, catalog: &Catalog) -> VersionKey {
        let generation = Generation(catalog.head.0.saturating_sub(self.random.random_range(0..4)));
        VersionKey { block: self.choose_block(), generation }
    }

    fn choose_data(&mut self) -> BlockData {
        let block_count = *[1, 1, 1, 2, 5].choose(&mut self.random).unwrap();
        let blocks: Vec<_> =
            (0..block_count).map(|_| get_block(self.random.random()).bytes).collect();
        BlockData::new(blocks.concat().into())
    }

    fn choose_run(&mut self) -> BlockRun {
        match self.random.random_range(0..6) {
            0 => BlockRun::Zero(1),
            1 => BlockRun::Lost(1),
            2 => BlockRun::Absent(2),
            _ => BlockRun::Data(self.choose_data()),
        }
    }
}
