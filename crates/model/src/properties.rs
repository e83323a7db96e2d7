//! What must hold in every state, and what must be reachable for the check to be meaningful.

use stateright::Property;

use crate::content::{Content, MAX_SHARD_COUNT, Positions};
use crate::controller::Controller;
use crate::metadata::Mode;
use crate::set::Set;
use crate::state::{Continuity, Slot, State};
use crate::{Protocol, Weakness};

pub fn list_properties() -> Vec<Property<Protocol>> {
    vec![
        Property::always("a read returns every owed write", are_reads_current),
        Property::always(
            "the client reads its own writes, or its export fails",
            |protocol, state: &State| {
                let readers = iter_readers(protocol, state);
                readers.filter(|controller| !controller.record.is_revoked).all(|controller| {
                    iter_readable(protocol, state, controller)
                        .all(|content| content.list_writes().includes(state.client_writes))
                })
            },
        ),
        Property::always("process crashes alone fail no export", |_, state: &State| {
            !state.metadata.record.is_revoked
                || state.has_rebooted_replica
                || state.has_replaced_disk
                || state.usage.restore_count > 0
        }),
        Property::always("a flushed write is durable on every proven member", |_, state| {
            are_flushes_durable(state)
        }),
        Property::always(
            "a controller loses its own write only with a disk",
            |_, state: &State| state.has_replaced_disk || !state.has_revoked_export,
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
                |holders: Set| (holders | superseded.links).includes(superseded.record.members);
            superseded.pending.iter().flatten().any(|write| is_completable(write.holders))
        }),
        Property::sometimes("a takeover omits an unreached member", |_, state: &State| {
            let [owner, superseded] = &state.controllers;
            owner.is_serving() && !(superseded.links & superseded.record.members).is_empty()
        }),
        Property::sometimes(
            "a takeover follows a join with an unknown outcome",
            |_, state: &State| {
                let [owner, superseded] = &state.controllers;
                let joining = superseded.get_proposed_members() - superseded.record.members;
                owner.is_serving() && owner.record.members == joining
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
        Property::sometimes("a takeover sends a lost write again", |_, state: &State| {
            state.get_controller(Slot::Owner).is_restoring()
        }),
    ]
}

fn are_flushes_durable(state: &State) -> bool {
    let record = state.metadata.record;
    let is_takeover = record.watermarks[0].epoch != record.epoch;
    let has_flushed_writes = |content: Content| {
        // A takeover can select a replica for only some shards. It is below the watermarks of the others.
        let omitted_shards = (0..MAX_SHARD_COUNT)
            .filter(|shard| is_takeover && content.positions[*shard] < record.watermarks[*shard]);
        let omitted =
            omitted_shards.fold(Set::default(), |all, shard| all | state.shard_writes[shard]);
        content.list_writes().includes(state.flushed - omitted)
    };
    let members = Vec::from_iter(record.members.iter().map(|index| state.replicas[index]));
    let are_bounds_sufficient = |bounds: Positions| {
        members.iter().all(|replica| {
            (0..MAX_SHARD_COUNT).all(|shard| {
                let Content { positions, writes } = replica.held.content;
                positions[shard] < bounds[shard]
                    || !replica.reaches_shard_witness(shard)
                    || writes[shard].includes(state.flushed & state.shard_writes[shard])
            })
        })
    };
    match state.metadata.mode {
        Mode::Current if record.awaited.is_empty() => members.iter().all(|replica| {
            replica.continuity == Continuity::Unproven
                || has_flushed_writes(replica.durable.content)
        }),
        Mode::Current => record.flush_bounds.is_none_or(are_bounds_sufficient),
        Mode::RolledBack | Mode::Recovering => true,
    }
}

fn are_reads_current(protocol: &Protocol, state: &State) -> bool {
    let owed = (state.acknowledged - state.losable) | state.flushed;
    iter_readers(protocol, state).all(|controller| {
        let owed = owed | controller.previous.list_writes();
        iter_readable(protocol, state, controller)
            .all(|content| content.list_writes().includes(owed))
    })
}

/// The controllers that may answer a read.
fn iter_readers<'a>(protocol: &Protocol, state: &'a State) -> impl Iterator<Item = &'a Controller> {
    let may_read = move |controller: &&Controller| {
        let required = protocol.get_required(controller);
        let is_confirmed = match protocol.has_weakness(Weakness::ConfirmsWithMajority) {
            true => 2 * controller.confirmed.iter().count() > required.iter().count(),
            false => controller.confirmed.includes(required),
        };
        controller.is_serving()
            && is_confirmed
            && (!controller.is_restoring()
                || protocol.has_weakness(Weakness::ReadsDuringRestoration))
    };
    state.controllers.iter().filter(may_read)
}

fn iter_readable(
    protocol: &Protocol,
    state: &State,
    controller: &Controller,
) -> impl Iterator<Item = Content> {
    let readable = controller.record.members & controller.links & protocol.get_required(controller);
    readable.iter().map(|index| state.replicas[index].held.content)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn member_below_one_watermark_still_owes_the_flushed_writes_of_other_shards() {
        for (written_shard, is_excused) in [(0, true), (1, false)] {
            let mut state = State::new(1, false);
            let record = &mut state.metadata.record;
            record.epoch = record.epoch.successor(0);
            record.watermarks[0].sequence += 1;
            state.flushed = Set::from_item(0);
            state.shard_writes[written_shard] = state.flushed;
            assert_eq!(are_flushes_durable(&state), is_excused);
        }
    }
}
