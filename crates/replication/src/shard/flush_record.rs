//! Tells the members how far clients have flushed. A replica that returns can then prove that writes which
//! the volume lacks were flushed, and are not a tail that no client relied on.

use std::time::{Duration, Instant};

use pipevol_protocol::StoreRequest;

use super::ShardController;
use super::health::is_recent;

/// Each record costs every member a log entry.
const RECORD_INTERVAL: Duration = Duration::from_secs(1);

impl ShardController {
    pub(super) fn record_flushed_position(&mut self, now: Instant) {
        let is_due = !is_recent(self.flush_recorded_at, now, RECORD_INTERVAL);
        let flushed = self.durability.unrecorded_flush.take_if(|_| is_due);
        let epoch = self.replicas.outbox.fence.epoch;
        let Some(flushed) = flushed.filter(|flushed| flushed.epoch == epoch) else { return };
        self.flush_recorded_at = Some(now);
        let mut lineage = self.lineage.clone();
        lineage.epoch_ends.push(flushed);
        let members = self.replicas.iter_members().filter(|peer| !peer.is_full);
        for link in Vec::from_iter(members.filter_map(|peer| Some(peer.get_open_link()?.id))) {
            self.replicas
                .outbox
                .send_store_request(link, StoreRequest::SetLineage(lineage.clone()));
        }
    }
}
