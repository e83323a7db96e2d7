//! Decides which nodes get a credential, and which credentials are revoked.

use std::time::Instant;

use pipevol_api::{
    ApiError, ErrorCode, Event, EventKind, JoinRequest, JoinScope, NodeIdentity, NodeRole,
    Revocations, validate_name,
};

use super::Manager;
use super::records::{NodeRecord, RevocationRecord};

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
        let record =
            self.nodes.get(name).map(|node| &node.record).filter(|record| !self.is_revoked(record));
        let is_replacement = record.is_some();
        let min_serial = match record {
            None => self.get_min_serial(name),
            Some(record) if matches!(scope, JoinScope::Node(_)) => record.get_next_serial(),
            Some(_) => {
                return Err(ErrorCode::AlreadyExists.with_message(format!(
                    "node {name} already exists; choose another --name, or replace its credential \
                     with a token from `pipevol cluster token --node {name}`"
                )));
            }
        };
        let serial = min_serial.max(self.get_unix_time_ms(now));
        let identity = NodeIdentity { role, name: name.clone(), serial };
        self.check_credential(&identity)?;
        self.record_audit_event(now, actor, format!("node {name}: join as {role}"));
        if is_replacement {
            self.update_node(name, |record| record.replacement_serial = Some(serial));
        }
        Ok(identity)
    }

    pub fn check_credential(&self, identity: &NodeIdentity) -> Result<(), ApiError> {
        self.authorize_node(identity).map(drop)
    }

    pub(super) fn get_min_serial(&self, name: &str) -> u64 {
        self.revocations.get(name).map_or(0, |revocation| revocation.min_serial)
    }

    pub(super) fn is_revoked(&self, node: &NodeRecord) -> bool {
        node.serial < self.get_min_serial(&node.name)
    }

    pub(super) fn load_revocation(
        &mut self,
        RevocationRecord { name, min_serial }: RevocationRecord,
    ) {
        let revocation = self.options.record_key.issue_revocation(&name, min_serial);
        self.revocations.insert(name, revocation);
    }

    pub(super) fn revoke_credentials(&mut self, now: Instant, name: &str, min_serial: u64) {
        let record = RevocationRecord {
            name: name.into(),
            min_serial: min_serial.max(self.get_min_serial(name)),
        };
        self.write_queue.put_record(&record);
        self.load_revocation(record);
        self.notify_all_nodes();
        if self.nodes.get(name).is_some_and(|node| self.is_revoked(&node.record)) {
            self.end_session(now, name);
            self.recovery.forget_evidence(name);
        }
    }

    /// Adds the revocations that a node has kept, and that old metadata lacks. The removal is not
    /// repeated, because the node may have joined again with its disks.
    pub(super) fn restore_revocations(&mut self, now: Instant, reported: Revocations) {
        for (name, revocation) in reported {
            if revocation.min_serial > self.get_min_serial(&name)
                && revocation
                    == self.options.record_key.issue_revocation(&name, revocation.min_serial)
            {
                self.write_queue.start_group();
                self.revoke_credentials(now, &name, revocation.min_serial);
                let message = format!(
                    "the metadata lacked the removal or replacement of node {name}, so its old credential is revoked again"
                );
                self.record_event(now, EventKind::RecoveryCompleted, None, Some(&name), message);
            }
        }
    }

    /// Audits a request that changes no record.
    pub fn record_audit_event(&mut self, now: Instant, actor: String, message: String) {
        self.write_queue.start_group();
        let event = self.build_event(now, EventKind::Audit, None, None, message);
        self.event_log.append_event(Event { actor: Some(actor), ..event }, &mut self.write_queue);
    }
}
