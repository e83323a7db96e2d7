//! The policy's space thresholds for one disk.

use pipevol_api::{DiskReport, ManagerPolicy};

use super::Urgency;

/// A store stays full up to about this part above its reserve, for its index and its hysteresis.
const FULL_MARGIN_DIVISOR: u64 = 8;

/// All but the last are amounts of free space.
#[derive(Clone, Copy)]
pub struct SpaceLimits {
    pub warning_bytes: u64,
    pub move_bytes: u64,
    min_free_bytes: u64,
    pub full_bytes: u64,
    /// Below this, a store that was full may still refuse writes.
    pub resume_bytes: u64,
    max_provisioned_bytes: u64,
}

impl SpaceLimits {
    pub fn new(policy: &ManagerPolicy, report: Option<&DiskReport>) -> Self {
        let (capacity_bytes, reserve_bytes) =
            report.map_or((0, 0), |report| (report.capacity_bytes, report.full_reserve_bytes));
        let convert_percent = |percent: u32| (capacity_bytes / 100).saturating_mul(percent.into());
        let full_bytes = reserve_bytes.max(policy.min_available_bytes);
        let [warning_bytes, move_bytes, min_free_bytes] =
            [policy.space_warning_percent, policy.space_move_percent, policy.min_free_percent]
                .map(|percent| convert_percent(percent.into()).max(full_bytes));
        let max_provisioned_bytes =
            policy.max_provisioned_percent.map_or(u64::MAX, convert_percent);
        let resume_bytes =
            full_bytes.max(reserve_bytes.saturating_add(reserve_bytes / FULL_MARGIN_DIVISOR));
        let [warning_bytes, move_bytes] =
            [warning_bytes, move_bytes].map(|bytes| bytes.max(resume_bytes));
        Self {
            warning_bytes,
            move_bytes,
            min_free_bytes,
            full_bytes,
            resume_bytes,
            max_provisioned_bytes,
        }
    }

    /// The free space that must remain after a placement.
    pub(super) fn get_floor_bytes(&self, urgency: Urgency) -> u64 {
        match urgency {
            Urgency::Optional => self.warning_bytes,
            Urgency::Requested => self.min_free_bytes,
            Urgency::Repair => self.full_bytes,
        }
    }

    pub(super) fn allows_provisioning(&self, provisioned_bytes: u64, urgency: Urgency) -> bool {
        urgency == Urgency::Repair || provisioned_bytes <= self.max_provisioned_bytes
    }
}
