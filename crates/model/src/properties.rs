//! What must hold in every state, and what must be reachable for the check to be meaningful.

use stateright::Property;

use crate::controller::Controller;
use crate::state::{Content, Continuity, Set, Slot, State};
use crate::{Protocol, Weakness};

pub fn list_properties() -> Vec<Property<Protocol>> {
    vec![
        Property::always("a read returns every owed write", are_reads_current),
        Property::always(
            "a flushed write is durable on every proven member",
            |_, state: &State| {
                state.record.members.iter().map(|index| state.replicas[index]).all(|replica| {
                    replica.continuity == Continuity::Unproven
                        || replica.durable.list_writes().includes(state.flushed)
                })
            },
        ),
        Property::always("idle members are identical", |protocol, state: &State| {
            let controllers = state.controllers.iter();
            let mut idle = controllers
                .filter(|controller| controller.is_serving() && !controller.has_pending_write());
            idle.all(|idle| {
                iter_readable(protocol, state, idle).all(|content| content == idle.committed)
            })
        }),
        Property::sometimes("a superseded controller can complete a write", |_, state: &State| {
            let superseded = state.get_controller(Slot::Superseded);
            let is_completable =
                |holders: Set| (holders | superseded.links).includes(superseded.members);
            superseded.pending.iter().flatten().any(|write| is_completable(write.holders))
        }),
        Property::sometimes("a takeover omits an unreached member", |_, state: &State| {
            let [owner, superseded] = &state.controllers;
            owner.is_serving() && !(superseded.links & superseded.members).is_empty()
        }),
        Property::sometimes(
            "a takeover follows a join with an unknown outcome",
            |_, state: &State| {
                let [owner, superseded] = &state.controllers;
                let joining = superseded.get_proposed_members() - superseded.members;
                owner.is_serving() && owner.members == joining
            },
        ),
        Property::sometimes("a takeover serves without an unflushed write", |_, state: &State| {
            let owner = state.get_controller(Slot::Owner);
            owner.is_serving() && !owner.committed.list_writes().includes(state.acknowledged)
        }),
        Property::sometimes("a takeover keeps an unacknowledged write", |_, state: &State| {
            let owner = state.get_controller(Slot::Owner);
            owner.is_serving() && !state.acknowledged.includes(owner.committed.list_writes())
        }),
    ]
}

fn are_reads_current(protocol: &Protocol, state: &State) -> bool {
    let owed = (state.acknowledged - state.losable) | state.flushed;
    let has_lease = |controller: &Controller| match protocol.weakness {
        Some(Weakness::ReadsWithOneLease) => !controller.leases.is_empty(),
        _ => controller.leases.includes(protocol.get_required(controller)),
    };
    let controllers = state.controllers.iter();
    controllers
        .filter(|controller| controller.is_serving() && has_lease(controller))
        .flat_map(|controller| iter_readable(protocol, state, controller))
        .all(|content| content.list_writes().includes(owed))
}

fn iter_readable(
    protocol: &Protocol,
    state: &State,
    controller: &Controller,
) -> impl Iterator<Item = Content> {
    let readable = controller.members & controller.links & protocol.get_required(controller);
    readable.iter().map(|index| state.replicas[index].held)
}
