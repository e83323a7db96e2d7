//! The diff of two snapshots lists the blocks that reads of them show to differ, and no others.

use std::collections::BTreeMap;

use pipevol_checker::{Request, SECTOR_SIZE};
use pipevol_protocol::{
    BLOCK_SIZE, ChangedRange, Checksum, Content, Epoch, Operation, OperationError, Output,
    Position, Sequence, SnapshotId, View, VolumeId,
};
use pipevol_replication::{Direction, XtsContext};

use super::observations::BLOCK_BYTES;
use super::{CheckResult, CheckerKind, progress};
use crate::simulation::Simulation;

/// The blocks that the workload uses, by offset. A block that no member can read is `None`.
type Contents = BTreeMap<u64, Option<Vec<u8>>>;

impl Simulation {
    /// Checks each snapshot against the next one, and the last against the first. All must be attached.
    pub fn check_all_diffs(&mut self) -> CheckResult {
        for (volume, snapshots) in self.inventory.clone() {
            let ids = Vec::from_iter(snapshots.into_values());
            for (base, snapshot) in ids.iter().zip(ids.iter().cycle().skip(1)) {
                self.check_diff(volume, *base, *snapshot)?;
            }
        }
        Ok(())
    }

    fn check_diff(
        &mut self,
        volume: VolumeId,
        base: SnapshotId,
        snapshot: SnapshotId,
    ) -> CheckResult {
        let allowances = self.cluster.get_checkers().losses.get_allowances(volume);
        let report = |message: String| {
            let subject = format!("diff of {base:?} and {snapshot:?} of {volume:?}");
            CheckerKind::History.report_violation(format!("{subject}: {message}"))
        };
        let ranges = match self.list_changes(volume, base, snapshot)? {
            Ok(ranges) => ranges,
            Err(OperationError::AbsentSnapshot) if allowances.old_data => return Ok(()),
            Err(OperationError::OutdatedReplicas) if self.cluster.has_only_old_links(volume) => {
                return Ok(());
            }
            Err(error) => return report(error.to_string()),
        };
        let [old, new] = [self.read_contents(volume, base)?, self.read_contents(volume, snapshot)?];
        let zeros = Some(vec![0; BLOCK_SIZE]);
        for (offset, new_block) in &new {
            let (Some(old_block), Some(new_block)) = (old.get(offset).unwrap_or(&zeros), new_block)
            else {
                continue;
            };
            let listed =
                ranges.iter().find(|range| (range.offset..range.get_end()).contains(offset));
            let is_right = match listed {
                None => old_block == new_block,
                Some(range) if range.is_zero && Some(new_block) != zeros.as_ref() => false,
                // Each write has its own bytes, so only the zeroing of a sector, or a takeover that sends
                // a kept write again, can repeat those of a block.
                Some(_) => {
                    let mut sectors = new_block.chunks(SECTOR_SIZE as usize);
                    old_block != new_block
                        || sectors.any(|sector| sector.iter().all(|byte| *byte == 0))
                        || self.count_writes(volume, *offset, new_block) > 1
                }
            };
            if !is_right {
                return report(format!("offset {offset} is listed as {listed:?}"));
            }
        }
        let mut offsets =
            ranges.iter().flat_map(|range| (range.offset..range.get_end()).step_by(BLOCK_SIZE));
        match offsets.find(|offset| !new.contains_key(offset)) {
            Some(offset) if !allowances.unreadable_blocks => {
                report(format!("offset {offset} is listed, and was never written"))
            }
            _ => Ok(()),
        }
    }

    /// The mutations that have written `data` to the block at `offset`.
    fn count_writes(&mut self, volume: VolumeId, offset: u64, data: &[u8]) -> usize {
        let checkers = self.cluster.get_checkers();
        let observations = &checkers.observations;
        let (key, block) = observations.locate_block(volume, offset / BLOCK_BYTES);
        let ciphertext = checkers.data_key.map(|data_key| {
            XtsContext::new(&data_key, Direction::Encrypt).transform_blocks(key.shard, block, data)
        });
        let data = ciphertext.as_deref().unwrap_or(data);
        let last = Position { epoch: Epoch(u64::MAX), sequence: Sequence(u64::MAX) };
        let expected = Some(Content::Data(Checksum::compute(data)));
        let effects = observations.iter_effects(key, Position::default(), last);
        effects.filter(|effect| effect.find_content(block) == expected).count()
    }

    /// The whole diff, through the export of `snapshot`.
    pub fn list_changes(
        &mut self,
        volume: VolumeId,
        base: SnapshotId,
        snapshot: SnapshotId,
    ) -> CheckResult<Result<Vec<ChangedRange>, OperationError>> {
        let (view, mut ranges, mut offset) =
            (View::Snapshot(snapshot), Vec::<ChangedRange>::new(), 0);
        loop {
            self.execute_requests(volume, view, &[])?;
            let Some(client) = self.find_client(volume, view) else { continue };
            if offset == client.size_bytes {
                return Ok(Ok(ranges));
            }
            let length = client.size_bytes - offset;
            let operation = Operation::Diff { offset, length, base, includes_allocation: true };
            let id = self.cluster.submit_recorded_operation(&client, operation);
            progress::wait_with_salvage(self, "a diff", |simulation| {
                let mut clients = simulation.cluster.iter_clients();
                clients.all(|other| other.id != client.id || other.outstanding_count == 0)
            })?;
            match self.cluster.take_recorded_result(id) {
                Some(Ok(Output::Diff(diff))) if diff.end > offset => {
                    ranges.extend(diff.ranges);
                    ranges.dedup_by(|next, previous| previous.try_extend(*next));
                    offset = diff.end;
                }
                Some(Ok(output)) => panic!("the diff at offset {offset} returned {output:?}"),
                Some(Err(error)) => return Ok(Err(error)),
                // The connection has closed.
                None => {}
            }
        }
    }

    fn read_contents(&mut self, volume: VolumeId, snapshot: SnapshotId) -> CheckResult<Contents> {
        let view = View::Snapshot(snapshot);
        loop {
            self.execute_requests(volume, view, &[])?;
            let Some(client) = self.find_client(volume, view) else { continue };
            let regions = self.workload.iter_regions(client.size_bytes);
            let offsets = Vec::from_iter(regions.flat_map(|region| region.step_by(BLOCK_SIZE)));
            let reads = offsets.iter().map(|&offset| Request::Read { offset, length: BLOCK_BYTES });
            let results = self.execute_requests(volume, view, &Vec::from_iter(reads))?;
            if results.len() == offsets.len() {
                let blocks = results.into_iter().map(|result| match result {
                    Ok(Output::Data(buffers)) => Some(buffers.concat()),
                    _ => None,
                });
                return Ok(offsets.into_iter().zip(blocks).collect());
            }
        }
    }
}
