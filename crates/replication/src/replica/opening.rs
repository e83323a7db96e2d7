//! Answers an `Open`: checks the fence, recovers the store, persists the fence, and reports the
//! store's continuity.

use std::time::Instant;

use pipevol_protocol::{
    Continuity, Epoch, Fence, OpenRequest, OpenedShard, ProtocolVersion, RecordStamp, Refusal,
    Response, StoreError, StoreRequest,
};
use pipevol_store::{Store, StoreOptions};

use super::{Recipient, ReplicaAction, ReplicaShard, Session};
use crate::exchange::LinkId;
use crate::lineage::get_rank;

impl ReplicaShard {
    pub(super) fn start_session(
        &mut self,
        now: Instant,
        link: LinkId,
        epoch: Epoch,
        request: &OpenRequest,
    ) -> Result<(), Refusal> {
        let (fence, link_number) = (Fence { epoch, owner: request.owner }, request.link_number);
        if self
            .session
            .as_ref()
            .is_some_and(|old| old.fence == fence && old.link_number > link_number)
        {
            return Err(Refusal::InvalidRequest(format!("link {link_number} has been replaced")));
        }
        if self.is_recovered {
            check_fence(self.accepted_fence, fence)?;
            if self.get_store().has_blocked_change() {
                self.drop_blocked_changes(now)?;
            }
        } else if let Some(session) = &self.session {
            check_fence(session.fence, fence)?;
        } else if self.store.is_none() {
            self.open_store(now, request.discards_damaged, request.accepts_loss)?;
        }
        match self.take_session() {
            Some(old) if old.fence != fence => {
                self.refuse_link(old.link, old.fence.epoch, Refusal::Fenced(epoch));
            }
            Some(old) => self.actions.push_back(ReplicaAction::Close { link: old.link }),
            None => {}
        }
        let (last_sequence, flushes) = Default::default();
        let version = request.version.min(ProtocolVersion::LATEST);
        self.load_reporter.background_views.clear();
        self.session = Some(Session {
            link,
            fence,
            link_number,
            version,
            is_open: false,
            reported_cpu_shortage: Default::default(),
            last_sequence,
            flushes,
        });
        if self.is_recovered {
            self.persist_fence(now, link, fence);
        }
        Ok(())
    }

    /// An open syncs every change, so one that waits for space would keep the volume unreadable.
    /// Recovery drops such changes as a process crash does. None was acknowledged.
    fn drop_blocked_changes(&mut self, now: Instant) -> Result<(), Refusal> {
        tracing::debug!("replica drops the changes that wait for space");
        self.close_session();
        self.close_store();
        self.continuity.handle_restart();
        self.open_store(now, false, false)
    }

    fn open_store(
        &mut self,
        now: Instant,
        discards_damaged: bool,
        accepts_loss: bool,
    ) -> Result<(), Refusal> {
        if self.disk_request_count > 0 {
            let cause = "disk requests from before an earlier failure have not completed";
            return Err(Refusal::Store(StoreError::Io(cause.to_owned())));
        }
        let key = self.config.key;
        self.directory_lock = self.config.directory_locks.try_lock(key, key.volume);
        if self.directory_lock.is_none() {
            let cause = "the source volume is still creating this clone on the disk";
            return Err(Refusal::Store(StoreError::Io(cause.to_owned())));
        }
        self.config.random_seed = self.config.random_seed.wrapping_add(1);
        let options = StoreOptions {
            key: self.config.key,
            tuning: self.config.tuning.clone(),
            cache: self.config.cache.clone(),
            discards_damaged,
            accepts_loss,
            random_seed: self.config.random_seed,
            maintenance_budget: self.config.maintenance_budget.clone(),
            space_budget: self.config.space_budget.clone(),
            staging_ring: self.config.staging_ring.clone(),
            witness: self.continuity.get_witness().get_held(),
        };
        // Recovery publishes the summary.
        self.inspector.cancel_inspection();
        self.store = Some(Store::open(options, now));
        Ok(())
    }

    pub(super) fn finish_recovery(&mut self, now: Instant) {
        self.is_recovered = true;
        let held = self.get_store().get_progress().held;
        let stored_fence = self.get_store().get_fence();
        let witness_id = self.get_store().get_witness_id();
        self.continuity.handle_recovery(witness_id, stored_fence.epoch, held);
        (self.accepted_fence, self.previous_epoch) = (stored_fence, stored_fence.epoch);
        self.publish_summary();
        if let Some(Session { link, fence, .. }) = self.session {
            match check_fence(stored_fence, fence) {
                Ok(()) => self.persist_fence(now, link, fence),
                Err(refusal) => self.refuse_link(link, fence.epoch, refusal),
            }
        }
    }

    fn persist_fence(&mut self, now: Instant, link: LinkId, fence: Fence) {
        if self.accepted_fence != fence {
            self.previous_epoch = std::mem::replace(&mut self.accepted_fence, fence).epoch;
            self.get_store().handle_request(now, StoreRequest::SetFence(fence));
            self.publish_summary();
        }
        self.request_sync(now, Recipient::Open { link });
    }

    pub(super) fn finish_open(&mut self) {
        let state = self.get_store().get_state();
        let record_copy = self.get_store().get_record_copy().decode().unwrap_or_default();
        if let Some(session) = &mut self.session {
            session.is_open = true;
            session.last_sequence = state.position.sequence;
        }
        self.advance_witness();
        let progress = self.get_store().get_progress();
        let opened = OpenedShard {
            continuity: match self.get_store().is_rolled_back() {
                true => Continuity::RolledBack,
                false => self.continuity.get_continuity(get_rank(&state)),
            },
            is_proven_target: state.lineage.rebuild.is_some()
                && self.continuity.get_witness().has_rebuild_start,
            state,
            space: progress.space,
            damage_count: progress.damage_count,
            known_stamps: [
                RecordStamp::from(self.previous_epoch),
                record_copy.membership.get_stamp(),
            ],
            version: self.session.as_ref().map(|session| session.version).unwrap_or_default(),
            has_removal_barrier: record_copy.has_removal_barrier,
        };
        self.send_response(Response::Opened(Box::new(opened)));
    }
}

fn check_fence(current: Fence, offered: Fence) -> Result<(), Refusal> {
    if offered == current || offered.epoch > current.epoch {
        return Ok(());
    }
    tracing::debug!("replica refused a fenced controller");
    Err(Refusal::Fenced(current.epoch))
}
