//! Decides which nodes get a credential, and which credentials are revoked.

use std::time::Instant;

use pipevol_api::{
    ApiError, ErrorCode, Event, EventKind, JoinRequest, JoinScope, NodeIdentity, NodeRole,
    validate_name,
};

use super::Manager;

impl Manager {
    /// Returns the identity for the node's certificate. The node gets a record when it registers.
    pub fn admit_node(
        &mut self,
        now: Instant,
        actor: String,
        scope: &JoinScope,
        request: &JoinRequest,
    ) -> Result<NodeIdentity, ApiError> {
        let &JoinRequest { role, ref name, .. } = request;
        validate_name("node", name)?;
        let is_in_scope = match scope {
            JoinScope::NewManagers => role == NodeRole::Manager,
            JoinScope::NewNodes => role != NodeRole::Manager,
            JoinScope::Node(expected) => role != NodeRole::Manager && name == expected,
        };
        if !is_in_scope {
            return Err(ErrorCode::PermissionDenied.with_message(format!(
                "a join token for {scope} does not admit {role} node {name}; see `pipevol cluster \
                 token --help`"
            )));
        }
        let serial = match self.nodes.get(name).map(|node| &node.record) {
            None => self.get_unix_time_ms(now),
            Some(record) if record.is_removed() => {
                record.min_serial.max(self.get_unix_time_ms(now))
            }
            Some(record) if matches!(scope, JoinScope::Node(_)) => record.serial,
            Some(_) => {
                return Err(ErrorCode::AlreadyExists.with_message(format!(
                    "node {name} already exists; choose another --name, or replace its credential \
                     with a token from `pipevol cluster token --node {name}`"
                )));
            }
        };
        let identity = NodeIdentity { role, name: name.clone(), serial };
        self.check_credential(&identity)?;
        self.record_audit_event(now, actor, format!("node {name}: join as {role}"));
        Ok(identity)
    }

    pub fn check_credential(&self, identity: &NodeIdentity) -> Result<(), ApiError> {
        self.authorize_node(identity).map(drop)
    }

    /// Audits a request that changes no record.
    pub fn record_audit_event(&mut self, now: Instant, actor: String, message: String) {
        self.write_queue.start_group();
        let event = self.build_event(now, EventKind::Audit, None, None, message);
        self.event_log.append_event(Event { actor: Some(actor), ..event }, &mut self.write_queue);
    }
}
