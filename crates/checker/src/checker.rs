//! Records the events of a history, and routes each to the state that it affects.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

use pipevol_protocol::{Extent, Operation, OperationResult, Output, SnapshotId, View, VolumeId};
use serde::Serialize;

use crate::content::{
    Observation, SECTOR_SIZE, SECTORS_PER_BLOCK, decode_block, encode_write, split_into_blocks,
};
use crate::snapshot::Snapshot;
use crate::volume::Volume;
use crate::{OperationId, ReadAnomaly, Time, Value, Violation};

/// An [`Operation`] without its data. `offset` and `length` are multiples of [`SECTOR_SIZE`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    Read { offset: u64, length: u64 },
    Write { offset: u64, length: u64, is_durable: bool },
    Zero { offset: u64, length: u64, is_durable: bool },
    Flush,
    BlockStatus { offset: u64, length: u64 },
}

impl Request {
    pub fn get_byte_range(self) -> Range<u64> {
        match self {
            Self::Read { offset, length }
            | Self::Write { offset, length, .. }
            | Self::Zero { offset, length, .. }
            | Self::BlockStatus { offset, length } => offset..offset + length,
            Self::Flush => 0..0,
        }
    }
}

/// Counts of finished operations. The first three count successes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Statistics {
    pub read_count: u64,
    pub mutation_count: u64,
    pub flush_count: u64,
    pub failed_count: u64,
    pub abandoned_count: u64,
}

#[derive(Clone, Copy)]
struct Invocation {
    id: OperationId,
    volume: VolumeId,
    view: View,
    request: Request,
}

impl Invocation {
    fn report_anomaly(self, block: u64, anomaly: ReadAnomaly) -> Violation {
        Violation::Read { read: self.id, volume: self.volume, view: self.view, block, anomaly }
    }

    fn report_malformed(self) -> Violation {
        Violation::MalformedReply { id: self.id, request: self.request }
    }
}

/// The history of all clients of any number of volumes. A volume starts as zeros.
///
/// An operation takes time in proportion to its blocks. Memory is proportional to the blocks in
/// use, plus the writes since the latest flush or the oldest outstanding read, plus the mutations
/// that await [`Checker::settle_mutations`].
#[derive(Default)]
pub struct Checker {
    clock: Time,
    outstanding: BTreeMap<OperationId, Invocation>,
    volumes: BTreeMap<VolumeId, Volume>,
    snapshots: BTreeMap<(VolumeId, SnapshotId), Snapshot>,
    statistics: Statistics,
}

impl Checker {
    /// Records an invocation, and returns the operation to send.
    ///
    /// # Panics
    /// If `request` is unaligned, or `view` is a snapshot that the checker does not have.
    pub fn invoke(
        &mut self,
        volume: VolumeId,
        view: View,
        request: Request,
    ) -> (OperationId, Operation) {
        let bytes = request.get_byte_range();
        assert!((bytes.start | bytes.end).is_multiple_of(SECTOR_SIZE), "{request:?} is unaligned");
        let id = OperationId(self.advance_clock());
        self.outstanding.insert(id, Invocation { id, volume, view, request });
        let head = self.volumes.entry(volume).or_default();
        match (view, request) {
            (View::Snapshot(snapshot), _) => {
                assert!(self.snapshots.contains_key(&(volume, snapshot)), "{view:?} is unknown");
            }
            (_, Request::Read { .. } | Request::BlockStatus { .. }) => head.begin_read(id),
            (_, Request::Write { .. }) => head.begin_mutation(id, bytes.clone(), Value::Write(id)),
            (_, Request::Zero { .. }) => head.begin_mutation(id, bytes.clone(), Value::Zero),
            (_, Request::Flush) => {}
        }
        let operation = match request {
            Request::Read { offset, length } => Operation::Read { offset, length },
            Request::Write { offset, is_durable, .. } => {
                Operation::Write { offset, data: encode_write(id, bytes).into(), is_durable }
            }
            Request::Zero { offset, length, is_durable } => {
                Operation::Zero { offset, length, is_durable }
            }
            Request::Flush => Operation::Flush,
            Request::BlockStatus { offset, length } => Operation::BlockStatus { offset, length },
        };
        (id, operation)
    }

    /// Records and checks a reply. An error is never a violation here, because only the caller
    /// knows which faults are active. It is treated as [`Checker::abandon`].
    pub fn complete(&mut self, id: OperationId, result: &OperationResult) -> Result<(), Violation> {
        self.complete_with_old_zeros(id, result, |_| false)
    }

    /// As [`Checker::complete`], but a block for which `may_be_old` holds may have any whole version. It is not
    /// recorded if it has a zero sector, which would otherwise prove that a concurrent zero request has taken effect.
    pub fn complete_with_old_zeros(
        &mut self,
        id: OperationId,
        result: &OperationResult,
        may_be_old: impl Fn(u64) -> bool,
    ) -> Result<(), Violation> {
        let invocation = self.outstanding.remove(&id).ok_or(Violation::UnexpectedReply(id))?;
        let Ok(output) = result else {
            self.statistics.failed_count += 1;
            self.record_indeterminate(invocation);
            return Ok(());
        };
        let (head, now) = self.begin_event(invocation.volume);
        match (invocation.request, output, invocation.view) {
            (Request::Read { .. }, Output::Data(buffers), _) => {
                self.statistics.read_count += 1;
                let data = match buffers.as_slice() {
                    [buffer] => Cow::Borrowed(&buffer[..]),
                    buffers => Cow::Owned(buffers.concat()),
                };
                self.check_data(invocation, &data, may_be_old)?;
            }
            (Request::BlockStatus { .. }, Output::Extents(extents), _) => {
                self.check_extents(invocation, extents, may_be_old)?;
            }
            (
                Request::Write { is_durable, .. } | Request::Zero { is_durable, .. },
                Output::Done,
                View::Head,
            ) => {
                head.acknowledge_mutation(id, invocation.request.get_byte_range(), is_durable, now);
                self.statistics.mutation_count += 1;
            }
            (Request::Flush, Output::Done, View::Head) => {
                head.acknowledge_flush(id);
                self.statistics.flush_count += 1;
            }
            (Request::Flush, Output::Done, View::Snapshot(_)) => {}
            _ => return Err(invocation.report_malformed()),
        }
        Ok(())
    }

    /// Call after the connection of an outstanding operation has closed. A mutation may still take
    /// effect on each of its blocks, but not after a mutation that is invoked from now on.
    pub fn abandon(&mut self, id: OperationId) {
        if let Some(invocation) = self.outstanding.remove(&id) {
            self.statistics.abandoned_count += 1;
            self.record_indeterminate(invocation);
        }
    }

    /// Records that each failed or abandoned mutation has taken effect or never will, as is the
    /// case after a takeover. This is optional, and makes the checks stricter.
    pub fn settle_mutations(&mut self, volume: VolumeId) {
        let (head, now) = self.begin_event(volume);
        head.settle_mutations(now);
    }

    /// Records a fault that may remove acknowledged writes from every member. Until
    /// [`Checker::end_power_loss`], reads are owed only FUA writes and the writes that flushes
    /// invoked before this call cover. A repeated call has no effect.
    pub fn begin_power_loss(&mut self, volume: VolumeId) {
        let (head, now) = self.begin_event(volume);
        head.begin_power_loss(now);
    }

    /// Records that operations invoked from now on see the state after the loss, and are not lost
    /// themselves. If the controller stopped too, this may directly follow the loss.
    pub fn end_power_loss(&mut self, volume: VolumeId) {
        let (head, now) = self.begin_event(volume);
        head.end_power_loss(now);
    }

    /// Call before a snapshot is requested.
    pub fn begin_snapshot(&mut self, volume: VolumeId) -> OperationId {
        let (head, now) = self.begin_event(volume);
        head.begin_read(OperationId(now));
        OperationId(now)
    }

    /// Call once the snapshot is known to exist, or with `None` if it will never be read.
    pub fn end_snapshot(
        &mut self,
        volume: VolumeId,
        creation: OperationId,
        snapshot: Option<SnapshotId>,
    ) {
        let (head, now) = self.begin_event(volume);
        if let (Some(bounds), Some(snapshot)) = (head.end_read(creation, now), snapshot) {
            let content = Snapshot::capture(head, bounds);
            self.snapshots.insert((volume, snapshot), content);
        }
    }

    /// Records that `members` match one instant. Call it after [`Checker::end_snapshot`] for each.
    pub fn record_snapshot_group(&mut self, members: &[(VolumeId, SnapshotId)]) {
        for member in members {
            self.snapshots.entry(*member).and_modify(|snapshot| snapshot.group = members.into());
        }
    }

    /// Call before the deletion is requested. Outstanding reads of the snapshot are then checked
    /// only for whole blocks.
    pub fn delete_snapshot(&mut self, volume: VolumeId, snapshot: SnapshotId) {
        self.snapshots.remove(&(volume, snapshot));
    }

    /// Call once the revert is complete, before the next invocation on the volume's head.
    pub fn record_revert(&mut self, volume: VolumeId, snapshot: SnapshotId) {
        self.record_clone(volume, snapshot, volume);
    }

    /// Call before the first invocation on `clone`. A block that was written during the snapshot's
    /// creation must match the snapshot only if it was read from the snapshot before this call.
    ///
    /// # Panics
    /// If the checker does not have `snapshot`.
    pub fn record_clone(&mut self, source: VolumeId, snapshot: SnapshotId, clone: VolumeId) {
        let content = self.snapshots[&(source, snapshot)].derive_content(self.clock);
        self.begin_event(clone).0.replace_content(content);
    }

    /// Checks that every operation was completed or abandoned.
    pub fn check_all_answered(&self) -> Result<(), Violation> {
        self.outstanding.values().next().map_or(Ok(()), |&Invocation { id, request, .. }| {
            Err(Violation::MissingReply { id, request, count: self.outstanding.len() })
        })
    }

    pub fn get_statistics(&self) -> Statistics {
        self.statistics
    }

    fn advance_clock(&mut self) -> Time {
        self.clock += 1;
        self.clock
    }

    fn begin_event(&mut self, volume: VolumeId) -> (&mut Volume, Time) {
        let now = self.advance_clock();
        (self.volumes.entry(volume).or_default(), now)
    }

    fn record_indeterminate(&mut self, Invocation { id, volume, view, request }: Invocation) {
        let (head, now) = self.begin_event(volume);
        if let (View::Head, Request::Write { .. } | Request::Zero { .. }) = (view, request) {
            head.abandon_mutation(id, request.get_byte_range(), now);
        } else {
            head.end_read(id, now);
        }
    }

    fn check_data(
        &mut self,
        invocation: Invocation,
        mut data: &[u8],
        may_be_old: impl Fn(u64) -> bool,
    ) -> Result<(), Violation> {
        let (head, now) = self.begin_event(invocation.volume);
        let bounds = head.end_read(invocation.id, now);
        let bytes = invocation.request.get_byte_range();
        if data.len() as u64 != bytes.end - bytes.start {
            return Err(invocation.report_malformed());
        }
        for part in split_into_blocks(bytes) {
            let part_data;
            (part_data, data) = data.split_at(part.sectors.len() * SECTOR_SIZE as usize);
            let result = decode_block(&part, part_data).and_then(|observation| match bounds {
                Some(_)
                    if may_be_old(part.block)
                        && observation.values[part.sectors.clone()].contains(&Value::Zero) =>
                {
                    Ok(())
                }
                Some(bounds) => {
                    let head = self.volumes.entry(invocation.volume).or_default();
                    let result = head.check_block(part.block, &observation, bounds);
                    if may_be_old(part.block) { Ok(()) } else { result }
                }
                None => {
                    let result = self.check_snapshot_block(invocation, part.block, &observation);
                    if may_be_old(part.block) { Ok(()) } else { result }
                }
            });
            result.map_err(|anomaly| invocation.report_anomaly(part.block, anomaly))?;
        }
        Ok(())
    }

    fn check_snapshot_block(
        &mut self,
        invocation: Invocation,
        block: u64,
        observation: &Observation,
    ) -> Result<(), ReadAnomaly> {
        let View::Snapshot(id) = invocation.view else { return Ok(()) };
        let Some(snapshot) = self.snapshots.get_mut(&(invocation.volume, id)) else {
            return Ok(());
        };
        snapshot.check_block(block, observation)?;
        if let Some(bounds) = snapshot.get_cut_bounds() {
            for member in snapshot.group.clone() {
                self.snapshots.entry(member).and_modify(|other| other.restrict_cut(bounds));
            }
        }
        Ok(())
    }

    fn check_extents(
        &mut self,
        invocation: Invocation,
        extents: &[Extent],
        may_be_old: impl Fn(u64) -> bool,
    ) -> Result<(), Violation> {
        let (head, now) = self.begin_event(invocation.volume);
        let bounds = head.end_read(invocation.id, now);
        let Range { start: mut offset, end } = invocation.request.get_byte_range();
        if !(1..=end - offset).contains(&extents.iter().map(|extent| extent.length).sum()) {
            return Err(invocation.report_malformed());
        }
        for extent in extents {
            let hole_length = if extent.is_allocated { 0 } else { extent.length };
            for part in split_into_blocks(offset..offset + hole_length) {
                let block = part.block;
                let may_be_zero = if let Some(bounds) = bounds {
                    self.volumes.entry(invocation.volume).or_default().may_be_zero(part, bounds)
                } else {
                    let values = [Value::Zero; SECTORS_PER_BLOCK];
                    let zeros = Observation { sectors: part.sectors, values };
                    self.check_snapshot_block(invocation, block, &zeros).is_ok()
                };
                if !may_be_zero && !may_be_old(block) {
                    return Err(invocation.report_anomaly(block, ReadAnomaly::FalseHole));
                }
            }
            offset += extent.length;
        }
        Ok(())
    }
}
