//! Decides which nodes get a credential, and which credentials are revoked.

use std::time::Instant;

use pipevol_api::units::format_count;
use pipevol_api::{
    ApiError, ErrorCode, Event, EventKind, JoinClaims, JoinRequest, JoinScope, NodeIdentity,
    NodeRole, Revocations, validate_name,
};

use super::Nodes;
use super::sessions::end_session;
use crate::rules::cluster::Cluster;
use crate::rules::event_log;
use crate::rules::records::{NodeRecord, RevocationRecord};
use crate::rules::term::Term;

impl Nodes {
    pub fn check_credential(&self, identity: &NodeIdentity) -> Result<(), ApiError> {
        self.authorize_node(identity).map(drop)
    }

    pub fn get_min_serial(&self, name: &str) -> u64 {
        self.revocations.get(name).map_or(0, |revocation| revocation.min_serial)
    }

    pub fn is_revoked(&self, node: &NodeRecord) -> bool {
        node.serial < self.get_min_serial(&node.name)
    }

    pub fn load_revocation(
        &mut self,
        term: &Term,
        RevocationRecord { name, min_serial }: RevocationRecord,
    ) {
        let revocation = term.get_record_key().issue_revocation(&name, min_serial);
        self.revocations.insert(name, revocation);
    }
}

/// The audit events hold a join token's state under these ids, so it needs no record of its own. The event of its
/// creation is older than those of its uses, and so the token ends before the log forgets a use.
fn format_token_id(claims: &JoinClaims) -> String {
    format!("join token {:016x}", claims.id)
}

pub fn record_join_token(
    cluster: &mut Cluster,
    now: Instant,
    actor: String,
    claims: &JoinClaims,
    lifetime_ms: u64,
) {
    let JoinClaims { scope, node_count, .. } = claims;
    let message = format!(
        "join token: create scope={scope} node_count={node_count} lifetime_ms={lifetime_ms}"
    );
    event_log::record_audit_event(cluster, now, actor, Some(format_token_id(claims)), message);
}

/// Returns the id of this use. A node may repeat its join until it has registered, because the reply can be lost.
fn authorize_token_use(
    Cluster { event_log: log, nodes, .. }: &Cluster,
    claims: &JoinClaims,
    name: &str,
) -> Result<String, ApiError> {
    let token_id = format_token_id(claims);
    let prefix = format!("{token_id} for ");
    let use_id = format!("{prefix}{name}");
    // A credential's serial is at least the time of its join, and a revocation is above the serial.
    let is_used = |join: &Event| {
        nodes.get(name).is_some_and(|node| node.record.serial >= join.time_ms)
            || nodes.get_min_serial(name) > join.time_ms
    };
    let cause = if log.find_request(&token_id).is_none() {
        "the metadata no longer lists this join token".into()
    } else if log.find_request(&use_id).is_some_and(is_used) {
        format!("this join token has already admitted node {name}")
    } else if log.find_request(&use_id).is_none()
        && log.count_requests(&prefix) >= claims.node_count as usize
    {
        format!(
            "this join token has already admitted its {}",
            format_count(claims.node_count as usize, "node")
        )
    } else {
        return Ok(use_id);
    };
    Err(ErrorCode::PermissionDenied.with_message(format!(
        "{cause}; create another with `pipevol cluster token [--max-nodes N]`"
    )))
}

pub fn admit_node(
    cluster: &mut Cluster,
    now: Instant,
    actor: String,
    claims @ JoinClaims { scope, .. }: &JoinClaims,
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
    let record = cluster
        .nodes
        .get(name)
        .map(|node| &node.record)
        .filter(|record| !cluster.nodes.is_revoked(record));
    let is_replacement = record.is_some();
    let min_serial = match record {
        None => cluster.nodes.get_min_serial(name),
        Some(record) if matches!(scope, JoinScope::Node(_)) => record.get_next_serial(),
        Some(_) => {
            return Err(ErrorCode::AlreadyExists.with_message(format!(
                "node {name} already exists; choose another --name, or replace its credential \
                 with a token from `pipevol cluster token --node {name}`"
            )));
        }
    };
    let serial = min_serial.max(cluster.term.get_unix_time_ms(now));
    let identity = NodeIdentity { role, name: name.clone(), serial };
    cluster.nodes.check_credential(&identity)?;
    let use_id = authorize_token_use(cluster, claims, name)?;
    event_log::record_audit_event(
        cluster,
        now,
        actor,
        Some(use_id),
        format!("node {name}: join as {role}"),
    );
    if is_replacement {
        cluster.nodes.update_node(&mut cluster.write_queue, name, |record| {
            record.replacement_serial = Some(serial)
        });
    }
    Ok(identity)
}

/// `name` is that of a node, or one that no node can have.
pub fn revoke_credentials(cluster: &mut Cluster, now: Instant, name: &str, min_serial: u64) {
    let record = RevocationRecord {
        name: name.into(),
        min_serial: min_serial.max(cluster.nodes.get_min_serial(name)),
    };
    cluster.write_queue.put_record(&record);
    cluster.nodes.load_revocation(&cluster.term, record);
    cluster.nodes.notify_all_nodes();
    if cluster.nodes.get(name).is_some_and(|node| cluster.nodes.is_revoked(&node.record)) {
        end_session(cluster, now, name);
        cluster.recovery.forget_evidence(name);
    }
}

/// Adds the revocations that a node has kept, and that old metadata lacks. The removal is not
/// repeated, because the node may have joined again with its disks.
pub(super) fn restore_revocations(cluster: &mut Cluster, now: Instant, reported: Revocations) {
    for (name, revocation) in reported {
        if revocation.min_serial > cluster.nodes.get_min_serial(&name)
            && revocation
                == cluster.term.get_record_key().issue_revocation(&name, revocation.min_serial)
        {
            cluster.write_queue.start_group();
            revoke_credentials(cluster, now, &name, revocation.min_serial);
            let message = format!(
                "the metadata lacked the revocation of a credential of {name}, so it is revoked again"
            );
            cluster.record_event(now, EventKind::RecoveryCompleted, None, Some(&name), message);
        }
    }
}
