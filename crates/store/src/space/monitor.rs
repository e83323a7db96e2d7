//! Charges the store's growth to the disk's budget, and decides when the store is full.

use super::budget::{SpaceBudget, SpaceCharge};
use super::loan::{BlockCounts, SpaceLoan};
use crate::StoreTuning;
use crate::slot::SLOT_BYTES;

/// No client write takes the last part of [`StoreTuning::full_reserve_bytes`], which is that divided by
/// this. The checkpoints that free space need it.
const METADATA_RESERVE_DIVISOR: u64 = 4;
/// Likewise for repairs.
const REPAIR_RESERVE_DIVISOR: u64 = 32;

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
    pub growth: BlockCounts,
    pub kept: BlockCounts,
    pub has_large_writes: bool,
    pub is_available: bool,
}

pub struct SpaceMonitor {
    /// The growth whose writes have not completed.
    charge: SpaceCharge,
    charged_slot_count: u64,
    /// Preallocated space that has been charged, and that the next growth uses.
    pub preallocated_bytes: u64,
    observed_unlink_count: u64,
    /// A checkpoint may rewrite the whole index before it frees any of it.
    pub index_bytes: u64,
    pub pressure: Pressure,
    pub loan: SpaceLoan,
    lending: Lending,
}

impl SpaceMonitor {
    pub fn new(budget: SpaceBudget) -> Self {
        let (charged_slot_count, index_bytes, pressure, loan, lending) = Default::default();
        let (observed_unlink_count, charge) = (budget.get_unlink_count(), SpaceCharge::new(budget));
        Self {
            charge,
            charged_slot_count,
            preallocated_bytes: 0,
            observed_unlink_count,
            index_bytes,
            pressure,
            loan,
            lending,
        }
    }

    pub fn get_budget(&self) -> &SpaceBudget {
        &self.charge.budget
    }

    /// `growth_slots` is the store's total. At most `unwritten_slots` of them are not on the disk yet.
    pub fn charge_growth(&mut self, growth_slots: u64, unwritten_slots: u64) {
        let previous_count = std::mem::replace(&mut self.charged_slot_count, growth_slots);
        let growth_bytes = (growth_slots - previous_count) * SLOT_BYTES;
        self.charge.add_bytes(growth_bytes.saturating_sub(self.preallocated_bytes));
        self.preallocated_bytes = self.preallocated_bytes.saturating_sub(growth_bytes);
        self.charge.settle_excess(unwritten_slots * SLOT_BYTES);
    }

    /// The bytes that client writes may still take.
    pub fn get_writable_bytes(&self, tuning: &StoreTuning) -> u64 {
        let available_bytes = self.get_budget().get_available_bytes().unwrap_or(u64::MAX);
        available_bytes.saturating_sub(tuning.full_reserve_bytes / METADATA_RESERVE_DIVISOR)
    }

    /// The free space above that at which the pressure rises.
    pub fn count_spare_bytes(&self, tuning: &StoreTuning) -> u64 {
        let available_bytes = self.get_budget().get_available_bytes().unwrap_or(0);
        available_bytes.saturating_sub(self.index_bytes + 3 * tuning.full_reserve_bytes)
    }

    pub fn lacks_repair_space(&self, tuning: &StoreTuning) -> bool {
        let min_bytes = tuning.full_reserve_bytes / REPAIR_RESERVE_DIVISOR;
        self.get_budget().get_available_bytes().is_some_and(|bytes| bytes < min_bytes)
    }

    pub fn get_loan_slots(&self) -> LoanSlots {
        let get_counts = |least| {
            if self.lending >= least { self.loan.get_slot_counts() } else { BlockCounts::default() }
        };
        LoanSlots {
            growth: get_counts(Lending::Available),
            kept: get_counts(Lending::Frozen),
            is_available: self.lending == Lending::Available,
            has_large_writes: self.loan.has_large_writes(),
        }
    }

    /// Returns whether the store should return space.
    pub fn update_pressure(&mut self, tuning: &StoreTuning) -> bool {
        let Some(available_bytes) = self.get_budget().get_available_bytes() else { return false };
        let unlink_count = self.get_budget().get_unlink_count();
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
            | (std::mem::replace(&mut self.observed_unlink_count, unlink_count) < unlink_count)
    }
}
