//! Faults of a replica, and the losses that the guarantees permit after them.

use crate::metadata::Record;
use crate::set::Set;
use crate::state::{Continuity, Disk, Replica, Slot, State};
use crate::{Action, Protocol};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    /// A reboot that happens to keep the unsynced writes.
    Reboot,
    PowerLoss,
    WipeDisk,
    /// Counts as the fault, so that the later restore is free.
    SaveImage,
    /// Without a reboot, so that the witness survives.
    RestoreImage,
}

impl Protocol {
    pub fn list_fault_actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Fault::*;
        for index in self.get_replicas().iter() {
            if state.usage.fault_count < self.bounds.fault_count {
                let faults = [Crash, Reboot, PowerLoss, WipeDisk, SaveImage];
                actions.extend(faults.map(|fault| Action::Fault(index, fault)));
            }
            if state.replicas[index].image.is_some() {
                actions.push(Action::Fault(index, RestoreImage));
            }
        }
    }

    pub fn apply_fault(&self, state: &mut State, index: usize, fault: Fault) -> Option<()> {
        state.usage.fault_count += u8::from(fault != Fault::RestoreImage);
        let replica = &mut state.replicas[index];
        let disk = match fault {
            Fault::SaveImage => {
                replica.image = Some(replica.held);
                return Some(());
            }
            Fault::Crash | Fault::Reboot => replica.held,
            Fault::PowerLoss => replica.durable,
            Fault::WipeDisk => Disk::default(),
            Fault::RestoreImage => replica.image.take()?,
        };
        let is_reboot = matches!(fault, Fault::Reboot | Fault::PowerLoss);
        let reaches_witness = !is_reboot
            && replica.continuity != Continuity::Unproven
            && disk.fence >= replica.held.fence
            && disk.barrier_count >= replica.held.barrier_count
            && disk.content.reaches(replica.held.content.positions);
        replica.continuity =
            if reaches_witness { Continuity::ProcessCrash } else { Continuity::Unproven };
        if is_reboot {
            (replica.witness, replica.witness_barrier_count) = Default::default();
        }
        // No write of an image counts if the image is below its witness.
        let is_rolled_back = !Replica { held: disk, ..*replica }.reaches_witness();
        let kept = if is_rolled_back { Set::default() } else { disk.content.list_writes() };
        let lost = replica.held.content.list_writes() - kept;
        replica.held = disk;
        if fault != Fault::Crash {
            replica.durable = disk;
        }
        state.close_links(index);
        state.has_rebooted_replica |= is_reboot;
        state.has_replaced_disk |= matches!(fault, Fault::WipeDisk | Fault::RestoreImage);

        // A proposal that was correct when it was made can be stored after the fault.
        let owner = *state.get_controller(Slot::Owner);
        let proposed = owner.proposal.map(|proposal| proposal.record);
        for record in [state.metadata.record, owner.record].into_iter().chain(proposed) {
            permit_losses(state, record, lost);
        }
        Some(())
    }
}

fn permit_losses(state: &mut State, record: Record, lost: Set) {
    let (mut surviving, mut can_serve) = (Set::default(), true);
    for (shard, watermark) in record.watermarks.into_iter().enumerate() {
        let current = record.members.filter(|index| {
            let replica = &state.replicas[index];
            replica.held.content.positions[shard] >= watermark
                && replica.reaches_shard_witness(shard)
        });
        can_serve &= !current.is_empty();
        let writes = current.iter().map(|index| state.replicas[index].held.content.writes[shard]);
        surviving = writes.fold(surviving, |all, writes| all | writes);
    }
    // Only its own controller owes an unflushed write that no member holds.
    // A takeover may leave out a member that is rolled back in any shard.
    let replicas = record.members.iter().map(|index| state.replicas[index]);
    let whole = replicas.filter(|replica| {
        replica.reaches_witness() && replica.held.content.reaches(record.watermarks)
    });
    let held = whole.fold(Set::default(), |all, replica| all | replica.held.content.list_writes());
    state.losable = state.losable | (lost - held);
    // The case without evidence: the best remaining copy is an old image above the watermarks, whose
    // witness a reboot has cleared.
    if state.has_replaced_disk && can_serve {
        state.flushed = state.flushed & surviving;
    }
}
