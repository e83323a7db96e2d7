//! Starts and ends the periods in which a node may be down without being replaced.

use std::time::Instant;

use pipevol_api::{ApiError, ErrorCode, EventKind};

use super::Manager;

const MAX_MAINTENANCE_MS: u64 = 7 * 86_400_000;

impl Manager {
    pub(super) fn start_maintenance(
        &mut self,
        now: Instant,
        name: &str,
        duration_ms: u64,
    ) -> Result<(), ApiError> {
        if !(1..=MAX_MAINTENANCE_MS).contains(&duration_ms) {
            return Err(ErrorCode::InvalidArgument.with_message(format!(
                "the maintenance duration must be from 1 ms to 7 days, not {duration_ms} ms; drain the \
                 node for a longer absence"
            )));
        }
        self.set_maintenance_end(name, Some(self.get_unix_time_ms(now) + duration_ms));
        Ok(())
    }

    pub(super) fn set_maintenance_end(&mut self, name: &str, ends_at_ms: Option<u64>) {
        if self.nodes[name].record.maintenance_ends_at_ms != ends_at_ms {
            self.update_node(name, |record| record.maintenance_ends_at_ms = ends_at_ms);
            self.update_node_eligibility(name);
        }
    }

    pub(super) fn expire_maintenance_periods(&mut self, now: Instant) {
        let time_ms = self.get_unix_time_ms(now);
        let records = self.nodes.values().map(|node| &node.record);
        let expired = records
            .filter(|record| record.maintenance_ends_at_ms.is_some_and(|end_ms| end_ms <= time_ms));
        for name in Vec::from_iter(expired.map(|record| record.name.clone())) {
            self.write_queue.start_group();
            self.set_maintenance_end(&name, None);
            if self.find_node(&name).is_ok_and(|node| !node.is_up()) && !self.is_warming_up() {
                let message =
                    format!("node {name} is still down at the end of its maintenance period");
                self.record_event(now, EventKind::NodeDown, None, Some(&name), message);
            }
        }
    }
}
