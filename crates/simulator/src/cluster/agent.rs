//! A node's connection to the manager: registration, heartbeats and assignments.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use pipevol_api::{
    Assignments, AssignmentsVersion, HEARTBEAT_INTERVAL, Heartbeat, NodeReport, Registration,
    ReportEncoder,
};
use pipevol_protocol::{ClusterId, FeatureLevel, PROTOCOL_VERSIONS};

use crate::environment::{Environment, Turn};
use crate::message::{Endpoint, Message, NodeId, Route};

const REGISTRATION_INTERVAL: Duration = Duration::from_millis(500);
const URGENT_HEARTBEAT_DELAY: Duration = Duration::from_millis(5);

pub(super) struct Agent {
    /// Its connection is the incarnation, so a restarted process ignores earlier messages.
    pub route: Route,
    registration: Registration,
    is_registered: bool,
    heartbeat_count: u64,
    next_send_at: Instant,
    applied_version: AssignmentsVersion,
    /// The fields of the latest assignments that the encoder reads.
    report_settings: Assignments,
    encoder: ReportEncoder,
}

impl Agent {
    pub fn start(
        environment: &mut Environment,
        node: NodeId,
        address: SocketAddr,
        lock_id: Option<u64>,
    ) -> Self {
        let incarnation = environment.allocate_id();
        let (from, now) = (Endpoint::for_control(node), environment.read_clock(node));
        environment.set_timer(from, Some(now));
        Self {
            route: Route::new(incarnation, from, Endpoint::MANAGER),
            registration: Registration {
                master_key_ids: Vec::new(),
                is_returning: false,
                cluster_id: ClusterId::default(),
                incarnation,
                host: node.to_string(),
                rack: Some(environment.get_host(node).rack.clone()),
                address,
                pid: 1,
                data_dir: "data".into(),
                core_count: 1,
                feature_level: match environment.old_nodes.0.contains_key(&node) {
                    true => FeatureLevel::V5,
                    false => FeatureLevel::LATEST,
                },
                lock_id,
            },
            is_registered: false,
            heartbeat_count: 0,
            next_send_at: now,
            applied_version: AssignmentsVersion::default(),
            report_settings: Assignments::default(),
            encoder: ReportEncoder::default(),
        }
    }

    /// Returns the latest assignments in `turn`, which the caller must apply at once.
    pub fn receive_assignments(&mut self, now: Instant, turn: Turn) -> Option<Assignments> {
        let mut latest = None;
        for message in turn.messages {
            match message {
                _ if turn.route.connection != self.route.connection => {}
                Message::Registered => {
                    (self.is_registered, self.next_send_at) = (true, now);
                    self.encoder = ReportEncoder::default();
                }
                Message::Assignments(assignments) => {
                    self.applied_version = assignments.version;
                    self.report_settings = Assignments {
                        requested_copies: assignments.requested_copies.clone(),
                        partial_report_version: assignments.partial_report_version,
                        ..Assignments::default()
                    };
                    self.next_send_at = self.next_send_at.min(now + URGENT_HEARTBEAT_DELAY);
                    latest = Some(*assignments);
                }
                Message::ConnectionClosed => self.is_registered = false,
                message => unreachable!("an agent received {message:?}"),
            }
        }
        latest
    }

    pub fn request_heartbeat(&mut self, environment: &mut Environment) {
        let now = environment.read_clock(self.route.from.node);
        self.next_send_at = self.next_send_at.min(now + URGENT_HEARTBEAT_DELAY);
        environment.set_timer(self.route.from, Some(self.next_send_at));
    }

    pub fn send_heartbeat_if_due(
        &mut self,
        environment: &mut Environment,
        build_report: impl FnOnce() -> NodeReport,
    ) {
        let now = environment.read_clock(self.route.from.node);
        if self.next_send_at <= now {
            let (message, interval) = if self.is_registered {
                (self.build_heartbeat(build_report()), HEARTBEAT_INTERVAL)
            } else {
                (Message::Registration(self.registration.clone().into()), REGISTRATION_INTERVAL)
            };
            environment.send_message(self.route, message);
            self.next_send_at = now + interval;
        }
        environment.set_timer(self.route.from, Some(self.next_send_at));
    }

    fn build_heartbeat(&mut self, report: NodeReport) -> Message {
        let report = NodeReport {
            applied_version: self.applied_version,
            protocol_versions: Some(PROTOCOL_VERSIONS),
            ..report
        };

        self.heartbeat_count += 1;
        Message::Heartbeat(Box::new(Heartbeat {
            incarnation: self.registration.incarnation,
            sequence: self.heartbeat_count,
            ..self.encoder.encode_report(report, &self.report_settings)
        }))
    }
}
