//! A sync of every shard while the volume serves, which a handover requests before it stops the volume.

use std::time::Instant;

use pipevol_protocol::{Epoch, Revision};

use super::context::VolumeContext;
use super::{Phase, VolumeController};
use crate::exchange::Command;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SyncProgress {
    /// Has the reason of an outage.
    NotServing(Option<String>),
    Syncing,
    Committing,
    Done,
}

#[derive(Default)]
pub(super) struct SyncRequest {
    is_active: bool,
    /// Distinguishes the shards' answers to successive commands.
    id: u64,
    /// The epoch in which the shards got the command. A new epoch needs another.
    epoch: Option<Epoch>,
    report_count: u16,
    /// The request also needs a commit after this revision.
    outdated_revision: Option<Revision>,
}

impl SyncRequest {
    pub fn handle_synced_shard(&mut self, id: u64) {
        self.report_count += u16::from(id == self.id);
    }

    fn needs_commit(&self, context: &VolumeContext) -> bool {
        self.outdated_revision >= Some(context.committer.membership.revision)
    }
}

impl VolumeController {
    /// Syncs the mutations so far, and replaces the previous request. With `needs_commit`, it also commits
    /// the watermarks, which shows that a successor's takeover could commit.
    pub fn start_sync(&mut self, now: Instant, needs_commit: bool) {
        let revision = self.context.committer.membership.revision;
        let request = &mut self.sync_request;
        (request.is_active, request.epoch) = (true, None);
        request.outdated_revision = needs_commit.then_some(revision);
        self.advance(now);
    }

    pub fn get_sync_progress(&self) -> SyncProgress {
        let (request, context) = (&self.sync_request, &self.context);
        if !matches!(self.phase, Phase::Serving) {
            SyncProgress::NotServing(self.describe_outage())
        } else if request.needs_commit(context) || context.committer.is_failing() {
            SyncProgress::Committing
        } else if request.epoch.is_none() || request.report_count < context.spec.shard_count {
            SyncProgress::Syncing
        } else {
            SyncProgress::Done
        }
    }

    /// The volume must be serving.
    pub(super) fn advance_sync(&mut self, now: Instant) {
        let (request, epoch) = (&mut self.sync_request, self.context.committer.membership.epoch);
        if request.is_active && request.epoch.replace(epoch) != Some(epoch) {
            (request.id, request.report_count) = (request.id + 1, 0);
            self.context.broadcast_command(Command::Sync(request.id));
        }
        if request.needs_commit(&self.context) && self.context.committer.is_idle() {
            self.propose_change(now, |_| {});
        }
    }
}
