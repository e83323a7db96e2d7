//! Decides whether a store still holds what it has acknowledged, from positions that are kept outside
//! its data directory.

use pipevol_protocol::{Continuity, Epoch, Position, StoreError};
use pipevol_store::WitnessId;
use pipevol_store::disk::{DiskError, DiskRequest, DiskRequestId, DiskResult};

/// Survives a crash of the process and a change of the data directory, but not a reboot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Witness {
    /// `held` counts only for a store with this id.
    pub id: WitnessId,
    /// The last acknowledged sequence, with the epoch of the fence, so that an image from before a
    /// fence is unproven too. An unproven store has none, so a further restart cannot prove it.
    pub held: Option<Position>,
    /// The store has had every mutation up to here on stable storage.
    pub durable: Position,
    /// A rebuild of the store has begun since the host started, so `durable` shows any later join.
    pub has_rebuild_start: bool,
}

impl Witness {
    /// The value for [`pipevol_store::StoreOptions::witness`].
    pub fn get_held(&self) -> Option<(WitnessId, Position)> {
        self.held.map(|held| (self.id, held))
    }
}

pub(super) struct ContinuityTracker {
    continuity: Continuity,
    witness: Witness,
    recorded: Witness,
    /// The syncs in flight, each with whether it is a commit to the journal.
    pending_syncs: foldhash::HashMap<DiskRequestId, bool>,
    /// Since the last recovery. The store fails only once its other syncs of that round have completed.
    has_failed_sync: bool,
}

impl ContinuityTracker {
    pub fn new(witness: Witness) -> Self {
        Self {
            continuity: Continuity::Unproven,
            witness,
            recorded: witness,
            pending_syncs: Default::default(),
            has_failed_sync: false,
        }
    }

    /// `rank` is the position through which the store has every mutation.
    pub fn get_continuity(&self, rank: Position) -> Continuity {
        if rank < self.witness.durable { Continuity::RolledBack } else { self.continuity }
    }

    pub fn get_witness(&self) -> Witness {
        self.witness
    }

    pub fn handle_recovery(&mut self, id: WitnessId, fence_epoch: Epoch, held: Position) {
        self.has_failed_sync = false;
        let recovered = Position { epoch: fence_epoch, ..held };
        let is_outdated = std::mem::replace(&mut self.witness.id, id) != id;
        self.witness.held.take_if(|witness| is_outdated || recovered < *witness);
        if self.witness.held.is_some() {
            self.continuity = Continuity::ProcessCrash;
        }
    }

    pub fn handle_confirmation(&mut self) {
        if !self.has_failed_sync {
            self.continuity = Continuity::Uninterrupted;
        }
    }

    pub fn handle_rebuild_start(&mut self) {
        self.witness.has_rebuild_start = true;
    }

    /// The store is closed without a sync, and must reach the witness again.
    pub fn handle_restart(&mut self) {
        self.continuity = Continuity::Unproven;
    }

    /// An I/O error other than a failed sync loses no more than a process crash just before it.
    pub fn handle_failure(&mut self, error: &StoreError) {
        match error {
            StoreError::Io(_) => self.handle_restart(),
            _ => self.end_continuity(),
        }
    }

    pub fn record_disk_request(&mut self, request: &DiskRequest) {
        let is_commit = request.operation.is_journal_commit();
        if is_commit || request.operation.is_sync() {
            self.pending_syncs.insert(request.id, is_commit);
        }
    }

    pub fn handle_disk_completion(&mut self, id: DiskRequestId, result: &DiskResult) {
        match (self.pending_syncs.remove(&id), result) {
            // A journal without room has written nothing.
            (Some(true), Err(DiskError::NoSpace)) | (None, _) | (_, Ok(_)) => {}
            (Some(_), Err(_)) => {
                self.has_failed_sync = true;
                self.end_continuity();
            }
        }
    }

    fn end_continuity(&mut self) {
        (self.continuity, self.witness.held) = (Continuity::Unproven, None);
    }

    /// `durable` is absent during a rebuild, when the position says nothing about the contents.
    pub fn record_progress(
        &mut self,
        fence_epoch: Epoch,
        held: Position,
        durable: Option<Position>,
    ) {
        if self.continuity != Continuity::Unproven {
            self.witness.held = Some(Position { epoch: fence_epoch, ..held });
        }
        let (Some(durable), old) = (durable, self.witness.durable) else { return };
        // Positions from two histories have no order. If a deposed controller has confirmed an old image,
        // the watermarks of its successor expose that.
        let is_other_epoch = durable.epoch == fence_epoch && durable.epoch != old.epoch;
        self.witness.durable = if is_other_epoch { durable } else { durable.max(old) };
    }

    /// Returns the witness if it has changed since the last call.
    pub fn poll_witness(&mut self) -> Option<Witness> {
        (std::mem::replace(&mut self.recorded, self.witness) != self.witness)
            .then_some(self.witness)
    }
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::VolumeId;
    use pipevol_store::disk::DiskOperation;

    use super::*;

    #[test]
    fn failed_sync_clears_the_witness_before_the_store_fails() {
        let (mut tracker, id) = (ContinuityTracker::new(Witness::default()), DiskRequestId(1));
        let confirm_store = |tracker: &mut ContinuityTracker| {
            tracker.handle_confirmation();
            tracker.record_progress(Epoch(1), Position::default(), None);
            tracker.get_witness().held
        };
        assert!(confirm_store(&mut tracker).is_some());
        let operation = DiskOperation::SyncDirectory;
        tracker.record_disk_request(&DiskRequest::new(id, VolumeId(1), operation));
        tracker.handle_disk_completion(id, &Err(DiskError::Device));
        assert_eq!(confirm_store(&mut tracker), None);
    }

    #[test]
    fn confirmed_epoch_replaces_the_witness_of_another_history() {
        let build_position = |epoch| Position { epoch, ..Default::default() };
        let (witnessed, lower, sibling) = (Epoch::new(5, 9), Epoch::new(4, 1), Epoch::new(5, 1));
        for (fence_epoch, epoch, expected) in [
            (sibling, sibling, Continuity::Unproven),
            (lower, lower, Continuity::Unproven),
            (sibling, lower, Continuity::RolledBack),
        ] {
            let witness = Witness { durable: build_position(witnessed), ..Witness::default() };
            let mut tracker = ContinuityTracker::new(witness);
            let position = build_position(epoch);
            tracker.record_progress(fence_epoch, position, Some(position));
            assert_eq!(tracker.get_continuity(position), expected);
        }
    }
}
