//! Faults of a replica, and the losses that the guarantees permit after them.

use crate::state::{Content, Continuity, REPLICA_COUNT, Record, Set, Slot, State};
use crate::{Action, Protocol, Weakness};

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
        for index in 0..REPLICA_COUNT {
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
        let (fence, content) = match fault {
            Fault::SaveImage => {
                replica.image = Some((replica.fence, replica.held));
                return Some(());
            }
            Fault::Crash | Fault::Reboot => (replica.fence, replica.held),
            Fault::PowerLoss => (replica.fence, replica.durable),
            Fault::WipeDisk => (0, Content::default()),
            Fault::RestoreImage => replica.image.take()?,
        };
        let reaches_witness = !matches!(fault, Fault::Reboot | Fault::PowerLoss)
            && replica.continuity != Continuity::Unproven
            && fence >= replica.fence
            && content.reaches(replica.held.positions);
        replica.continuity =
            if reaches_witness { Continuity::ProcessCrash } else { Continuity::Unproven };
        replica.reports_leases = fence > 0 && !self.has_weakness(Weakness::ForgetsLease);
        let lost = replica.held.list_writes() - content.list_writes();
        (replica.fence, replica.held) = (fence, content);
        if fault != Fault::Crash {
            replica.durable = content;
        }
        state.close_links(index);

        // A proposal that was correct when it was made can be stored after the fault.
        let proposal = state.get_controller(Slot::Owner).proposal;
        for record in [state.record].into_iter().chain(proposal.map(|proposal| proposal.record)) {
            let replaces_disk = matches!(fault, Fault::WipeDisk | Fault::RestoreImage);
            permit_losses(state, record, lost, replaces_disk);
        }
        Some(())
    }
}

fn permit_losses(state: &mut State, record: Record, lost: Set, replaces_disk: bool) {
    let replicas = state.replicas;
    let contents = record.members.iter().map(|index| replicas[index].held);
    let mut current = contents.filter(|content| content.reaches(record.watermarks));
    let surviving =
        current.clone().fold(Set::default(), |set, content| set | content.list_writes());
    // An unflushed write is owed only while some member holds it.
    state.losable = state.losable | (lost - surviving);
    // The one undetectable case: the best remaining copy is an old image above the watermarks.
    if replaces_disk && current.next().is_some() {
        state.flushed = state.flushed & surviving;
    }
}
