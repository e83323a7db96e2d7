//! Tracks the host's free space between reports, and decides when the store is full.

use super::loan::SpaceLoan;
use crate::StoreTuning;
use crate::slot::SLOT_BYTES;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    #[default]
    Normal,
    /// The store reuses slots as early as it can, and copies nothing.
    Low,
    Full,
}

/// Every store of a disk derives this from the same free space, which is their common budget.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Lending {
    #[default]
    Recalled,
    Frozen,
    Available,
}

/// The borrowed slots that a store may grow to, and that it may keep.
#[derive(Clone, Copy)]
pub struct LoanSlots {
    pub growth_count: u64,
    pub kept_count: u64,
}

#[derive(Default)]
pub struct SpaceMonitor {
    /// The reported bytes, plus what the store had grown by before the report.
    growth_limit_bytes: Option<u64>,
    /// A checkpoint may rewrite the whole index before it frees any of it.
    pub index_bytes: u64,
    pub pressure: Pressure,
    pub loan: SpaceLoan,
    lending: Lending,
}

impl SpaceMonitor {
    pub fn set_available_bytes(&mut self, available_bytes: u64, growth_slots: u64) {
        self.growth_limit_bytes = Some(available_bytes.saturating_add(growth_slots * SLOT_BYTES));
    }

    pub fn get_loan_slots(&self) -> LoanSlots {
        let get_count = |least| if self.lending >= least { self.loan.get_slot_count() } else { 0 };
        LoanSlots {
            growth_count: get_count(Lending::Available),
            kept_count: get_count(Lending::Frozen),
        }
    }

    /// Returns whether the store should return space.
    pub fn update_pressure(&mut self, growth_slots: u64, tuning: &StoreTuning) -> bool {
        let Some(growth_limit_bytes) = self.growth_limit_bytes else { return false };
        let available_bytes = growth_limit_bytes.saturating_sub(growth_slots * SLOT_BYTES);
        let mut full_bytes = tuning.full_reserve_bytes + self.index_bytes;
        if self.pressure == Pressure::Full {
            full_bytes += tuning.full_reserve_bytes / 16;
        }
        let pressure = match available_bytes {
            _ if available_bytes < full_bytes => Pressure::Full,
            _ if available_bytes < full_bytes + 2 * tuning.full_reserve_bytes => Pressure::Low,
            _ => Pressure::Normal,
        };
        let lending = match tuning.unlent_bytes {
            Some(unlent_bytes) if available_bytes >= unlent_bytes => Lending::Available,
            Some(unlent_bytes) if available_bytes >= unlent_bytes / 4 * 3 => Lending::Frozen,
            _ => Lending::Recalled,
        };
        let lending = if pressure == Pressure::Normal { lending } else { Lending::Recalled };
        (std::mem::replace(&mut self.lending, lending) > lending)
            | (std::mem::replace(&mut self.pressure, pressure) < pressure)
    }
}
