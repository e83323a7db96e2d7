//! Drives the manager's rules over an in-memory metadata store.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use pipevol_api::{AssignmentsVersion, ManagerPolicy, MasterKeys, RecordKey, Secret};
use pipevol_manager::rules::{Manager, ManagerOptions, Records, WriteBatch};
use pipevol_protocol::{ClusterId, CommitOutcome, CommitRequest, Membership, VolumeId};
use rand::Rng;

use super::Context;
use crate::checkers::{CheckResult, CheckerKind};
use crate::environment::Turn;
use crate::message::{Endpoint, Machine, Message, NodeId, Route};
use crate::random::RandomExt;

const START_UNIX_TIME_MS: u64 = 1_700_000_000_000;
const STORE_LATENCY: Duration = Duration::from_micros(500);

/// An effect that waits until the writes before it are stored.
enum Output {
    Message(Route, Message),
    Membership(VolumeId, Membership),
}

pub(super) struct ManagerNode {
    pub policy: ManagerPolicy,
    pub records: Records,
    pub process: Option<ManagerProcess>,
}

pub(super) struct ManagerProcess {
    pub rules: Manager,
    /// The route to each node that has registered, by name.
    sessions: BTreeMap<String, Route>,
    pending_batch: Option<WriteBatch>,
    stored_write_count: u64,
    held_outputs: VecDeque<(u64, Output)>,
}

/// The seed is constant, so that the checkers can derive each volume's key.
pub fn create_master_keys() -> MasterKeys {
    MasterKeys::new(&[Secret::new("simulator")], [0; 32])
}

impl ManagerNode {
    pub fn start_process(&mut self, context: &mut Context) {
        context.checkers.metadata.forget_reports();
        let options = ManagerOptions {
            cluster_id: ClusterId::default(),
            name: NodeId::Manager.to_string(),
            term: context.environment.allocate_id(),
            policy: self.policy.clone(),
            record_key: RecordKey::new(b"simulator"),
            master_keys: create_master_keys(),
            are_records_checked: false,
            unix_time_ms: START_UNIX_TIME_MS + context.environment.now.as_millis() as u64,
        };
        let now = context.environment.read_clock(NodeId::Manager);
        self.process = Some(ManagerProcess {
            rules: Manager::new(options, &self.records, now).expect("stored records are valid"),
            sessions: BTreeMap::new(),
            pending_batch: None,
            stored_write_count: 0,
            held_outputs: VecDeque::new(),
        });
        context.environment.set_timer(Endpoint::MANAGER, Some(now));
    }

    /// Returns the open connections. The pending transaction may or may not take effect.
    pub fn end_process(&mut self, context: &mut Context) -> CheckResult<Vec<Route>> {
        let Some(mut process) = self.process.take() else { return Ok(Vec::new()) };
        if context.environment.random.random() {
            process.store_batch(&mut self.records);
            process.held_outputs.retain(|(_, output)| matches!(output, Output::Membership(..)));
            process.release_outputs(context)?;
        }
        Ok(process.sessions.into_values().collect())
    }

    pub fn run_turn(&mut self, context: &mut Context, turn: Turn) -> CheckResult {
        let Some(process) = &mut self.process else {
            context.refuse_connection(&turn);
            return Ok(());
        };
        let now = context.environment.read_clock(NodeId::Manager);
        for message in turn.messages {
            match message {
                Message::BatchStored => process.store_batch(&mut self.records),
                Message::Commit(request) => process.handle_commit(context, turn.route, *request),
                message => process.handle_agent_message(context, turn.route.to_reverse(), message),
            }
        }
        process.rules.handle_timeout(now);
        if process.rules.count_recovering_volumes() > 0 {
            context.checkers.metadata.recovering_at = context.environment.now;
            if !context.checkers.metadata.was_replaced {
                return CheckerKind::Staleness
                    .report_violation("current metadata was taken for old".into());
            }
        }
        while let Some(name) = process.rules.poll_changed_node() {
            process.queue_assignments(&name);
        }
        if process.pending_batch.is_none()
            && let Some(batch) = process.rules.poll_write_batch()
        {
            process.pending_batch = Some(batch);
            let route = Route::for_machines(NodeId::Manager, Machine::Control, Machine::Control);
            let delay = context.environment.random.sample_latency(STORE_LATENCY);
            context.environment.send_delayed_message(route, Message::BatchStored, delay);
        }
        context.environment.set_timer(Endpoint::MANAGER, Some(process.rules.poll_timeout()));
        process.release_outputs(context)
    }
}

impl ManagerProcess {
    pub fn has_stored_all_writes(&self) -> bool {
        self.stored_write_count == self.rules.get_write_count()
    }

    fn handle_agent_message(
        &mut self,
        context: &mut Context,
        reply_route: Route,
        message: Message,
    ) {
        let now = context.environment.read_clock(NodeId::Manager);
        let identity = reply_route.to.node.to_identity();
        let result = match message {
            Message::Registration(registration) => {
                self.rules.handle_registration(now, &identity, *registration).map(|()| {
                    self.sessions.insert(identity.name.clone(), reply_route);
                    self.hold_output(Output::Message(reply_route, Message::Registered));
                    self.queue_assignments(&identity.name);
                })
            }
            Message::Heartbeat(heartbeat) => {
                let result = self.rules.handle_heartbeat(now, &identity, (*heartbeat).clone());
                result.map(|()| context.checkers.metadata.record_heartbeat(&heartbeat))
            }
            Message::ConnectionClosed => {
                if self.sessions.get(&identity.name) == Some(&reply_route)
                    && let Ok(session) = self.rules.get_session_id(&identity)
                {
                    self.rules.handle_disconnect(now, &identity, session);
                }
                Ok(())
            }
            message => unreachable!("the manager received {message:?}"),
        };
        if result.is_err() {
            self.hold_output(Output::Message(reply_route, Message::ConnectionClosed));
        }
    }

    fn handle_commit(&mut self, context: &mut Context, route: Route, request: CommitRequest) {
        let (now, volume) = (context.environment.read_clock(NodeId::Manager), request.volume);
        let result = self.rules.handle_commit(now, &route.from.node.to_identity(), request);
        if let Ok(CommitOutcome::Current(membership)) = &result {
            self.hold_output(Output::Membership(volume, membership.clone()));
        }
        let is_lost =
            context.environment.random.random_bool(context.commit_faults.lost_reply_probability);
        let reply = match result {
            Ok(outcome) if !is_lost => Message::CommitOutcome(outcome.into()),
            _ => Message::ConnectionClosed,
        };
        self.hold_output(Output::Message(route.to_reverse(), reply));
    }

    fn queue_assignments(&mut self, name: &str) {
        if let Some(&route) = self.sessions.get(name)
            && let identity = route.to.node.to_identity()
            && let Ok(Some(assignments)) =
                self.rules.get_assignments(&identity, AssignmentsVersion::default())
        {
            self.hold_output(Output::Message(route, Message::Assignments(assignments.into())));
        }
    }

    fn hold_output(&mut self, output: Output) {
        self.held_outputs.push_back((self.rules.get_write_count(), output));
    }

    fn store_batch(&mut self, records: &mut Records) {
        if let Some(batch) = self.pending_batch.take() {
            self.stored_write_count = batch.write_count;
            batch.apply_to(records);
        }
    }

    fn release_outputs(&mut self, context: &mut Context) -> CheckResult {
        while let Some((_, output)) =
            self.held_outputs.pop_front_if(|(count, _)| *count <= self.stored_write_count)
        {
            match output {
                Output::Message(route, message @ Message::Assignments(_))
                    if matches!(route.to.node, NodeId::Controller(_)) =>
                {
                    let (environment, delay) =
                        (&mut context.environment, context.commit_faults.assignment_delay);
                    let start = environment.now + delay;
                    if !delay.is_zero() {
                        environment.delayed_until = environment.delayed_until.max(start);
                    }
                    environment.send_message_after(route, message, start);
                }
                Output::Message(route, message) => context.environment.send_message(route, message),
                Output::Membership(volume, membership) => {
                    context.checkers.observe_membership(volume, membership)?;
                }
            }
        }
        Ok(())
    }
}
