//! Checks that the confirmation round of one shard suffices for a flush of the whole volume.
//!
//! The main model fences a replica in one step. Here a successor fences each store by itself, in any order,
//! while the old controller's flush collects the answers of one shard's stores.

use stateright::{Checker, Model, Property};

use crate::set::Set;

const MEMBER_COUNT: usize = 3;
const SHARD_COUNT: usize = 3;

/// When a successor may acknowledge a write. A shard has a source once one of its stores is fenced.
#[derive(Clone, Copy)]
pub enum ServingRule {
    /// The product's rule: every shard has a source.
    AllShardsTogether,
    /// The write's own shard has a source.
    EachShardAlone,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// For each shard, the members whose stores refuse the old controller.
    fenced: [Set; SHARD_COUNT],
    has_successor_write: bool,
    flush: Option<Flush>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Flush {
    shard: usize,
    /// It must cover a write that its controller does not know.
    follows_successor_write: bool,
    answered: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Fence { shard: usize, member: usize },
    AcknowledgeWrite { shard: usize },
    StartFlush { shard: usize },
    AnswerRound { member: usize },
}

impl Model for ServingRule {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        for shard in 0..SHARD_COUNT {
            steps.extend((0..MEMBER_COUNT).map(|member| Step::Fence { shard, member }));
            steps.extend([Step::AcknowledgeWrite { shard }, Step::StartFlush { shard }]);
        }
        steps.extend((0..MEMBER_COUNT).map(|member| Step::AnswerRound { member }));
    }

    fn next_state(&self, previous: &State, step: Step) -> Option<State> {
        let mut state = *previous;
        match step {
            Step::Fence { shard, member } => state.fenced[shard].insert(member),
            Step::AcknowledgeWrite { shard } => {
                let required = match self {
                    Self::AllShardsTogether => &state.fenced[..],
                    Self::EachShardAlone => &state.fenced[shard..=shard],
                };
                state.has_successor_write |= required.iter().all(|members| !members.is_empty());
            }
            Step::StartFlush { shard } => {
                let follows_successor_write = state.has_successor_write;
                state.flush =
                    Some(Flush { shard, follows_successor_write, answered: Set::default() });
            }
            Step::AnswerRound { member } => {
                let flush = state.flush.as_mut();
                flush
                    .filter(|flush| !state.fenced[flush.shard].contains(member))?
                    .answered
                    .insert(member);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("no flush succeeds after a successor's write", |_, state: &State| {
            state.flush.is_none_or(|flush| {
                !flush.follows_successor_write || flush.answered.iter().count() < MEMBER_COUNT
            })
        })]
    }
}

/// Explores every state.
pub fn find_counterexample(rule: ServingRule) -> Option<Vec<Step>> {
    let discoveries = rule.checker().spawn_bfs().join().discoveries();
    discoveries.into_values().next().map(|path| path.into_actions())
}
