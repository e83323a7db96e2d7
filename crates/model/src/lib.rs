//! An exhaustive check of the eviction, join, takeover and recovery protocol, within bounds.
//!
//! The model restates the rules of `pipevol-replication` for three replicas, one metadata record
//! and two live controllers. Data is a set of write ids. There are no messages and no timers: every
//! step is optional, so an omitted step is a partition, a pause or a controller's crash. One client
//! uses the volume, and outlives every controller.

mod content;
mod controller;
mod faults;
mod metadata;
mod parameters;
mod properties;
mod selection;
mod serving;
mod set;
pub mod shard_confirmation;
mod state;
mod suite;
mod takeover;

use std::fmt;

use stateright::{Checker, Expectation, HasDiscoveries, Model, Path, Property};

use crate::faults::Fault;
use crate::metadata::MetadataStep;
pub use crate::parameters::{Bounds, Weakness};
use crate::serving::ServingStep;
use crate::set::Set;
use crate::state::{Slot, State};
pub use crate::suite::{LARGE_BOUNDS, SMALL_BOUNDS, SuiteError, check_rules};
use crate::takeover::TakeoverStep;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Serving(Slot, ServingStep),
    Takeover(TakeoverStep),
    Fault(usize, Fault),
    Metadata(MetadataStep),
}

#[derive(Clone, Copy)]
struct Protocol {
    bounds: Bounds,
    weakness: Option<Weakness>,
}

impl Protocol {
    fn get_replicas(&self) -> Set {
        (0..self.bounds.replica_count.into()).collect()
    }

    fn has_weakness(&self, weakness: Weakness) -> bool {
        self.weakness == Some(weakness)
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        self.get_replicas().iter().map(|index| State::new(index + 1, self.has_restores())).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_serving_actions(state, actions);
        self.list_takeover_actions(state, actions);
        self.list_fault_actions(state, actions);
        self.list_metadata_actions(state, actions);
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        match action {
            Action::Serving(slot, step) => self.apply_serving_step(&mut state, slot, step)?,
            Action::Takeover(step) => self.apply_takeover_step(&mut state, step)?,
            Action::Fault(index, fault) => self.apply_fault(&mut state, index, fault)?,
            Action::Metadata(step) => self.apply_metadata_step(&mut state, step)?,
        }
        self.deliver_replies(&mut state);
        // With this weakness, a fenced controller can still act.
        if !self.has_weakness(Weakness::KeepsFencedLink) {
            state.discard_irrelevant_fields();
        }
        // A step that only uses up a bound leads nowhere new.
        (State { usage: previous.usage, ..state } != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::list_properties()
    }
}

#[derive(Debug)]
pub struct Counterexample {
    pub property: &'static str,
    pub steps: Vec<String>,
}

impl Counterexample {
    fn new(property: &'static str, path: Path<State, Action>) -> Self {
        let path = path.into_vec();
        let mut steps = vec![format!("Start with members {:?}", path[0].0.metadata.record.members)];
        steps.extend(path.iter().filter_map(|step| step.1).map(|action| format!("{action:?}")));
        Self { property, steps }
    }
}

impl fmt::Display for Counterexample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "counterexample to {:?}:\n  {}", self.property, self.steps.join("\n  "))
    }
}

#[derive(Debug)]
pub struct Coverage {
    /// Distinct states, apart from the order of the replicas.
    pub state_count: usize,
    /// The reachability properties that no state within the bounds has.
    pub unreached: Vec<&'static str>,
}

/// Explores every state within `bounds`. Without a `weakness`, the rules are the product's.
pub fn check_protocol(
    bounds: Bounds,
    weakness: Option<Weakness>,
    thread_count: usize,
) -> Result<Coverage, Counterexample> {
    let protocol = Protocol { bounds, weakness };
    let builder = protocol.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.symmetry_fn(State::sort_replicas).spawn_dfs().join();
    let mut discoveries = checker.discoveries();
    let mut unreached = Vec::new();
    for Property { expectation, name, .. } in protocol.properties() {
        match (expectation, discoveries.remove(name)) {
            (Expectation::Always, Some(path)) => return Err(Counterexample::new(name, path)),
            (Expectation::Sometimes, None) => unreached.push(name),
            _ => {}
        }
    }
    Ok(Coverage { state_count: checker.unique_state_count(), unreached })
}
