//! The routes that node agents call.

use std::sync::Arc;

use axum::routing::post;
use axum::{Json, Router};
use pipevol_api::{
    ASSIGNMENTS_POLL_WAIT, ApiError, Assignments, AssignmentsVersion, ErrorCode, Heartbeat,
    Registration, ReplicaDeletion,
};

use super::Server;
use super::credential_routes::{join_node, renew_certificate};
use super::request::{Input, NodeCall, Reply};
use crate::rules::{Manager, SessionId};

pub fn build_router() -> Router<Arc<Server>> {
    Router::new()
        .route("/v1/agent/register", post(register_node))
        .route("/v1/agent/heartbeat", post(receive_heartbeat))
        .route("/v1/agent/assignments", post(poll_assignments))
        .route("/v1/agent/confirm-deletion", post(confirm_deletion))
        .route("/v1/agent/join", post(join_node))
        .route("/v1/agent/renew", post(renew_certificate))
}

async fn register_node(
    NodeCall { term, identity, .. }: NodeCall,
    Input(body): Input<Registration>,
) -> Reply<()> {
    Ok(Json(term.call_rules(|rules, now| rules.handle_registration(now, &identity, body)).await?))
}

async fn receive_heartbeat(
    NodeCall { term, identity, .. }: NodeCall,
    Input(body): Input<Heartbeat>,
) -> Reply<()> {
    let has_events = !body.events.is_empty();
    let handle = |rules: &mut Manager, now| rules.handle_heartbeat(now, &identity, body);
    // A node repeats its report to the next leader, so only events must wait for the store. If
    // every heartbeat waited, a backlog of commits would make running nodes time out.
    Ok(Json(if has_events {
        term.call_rules(handle).await
    } else {
        term.queue_update(handle).await?
    }?))
}

async fn confirm_deletion(
    NodeCall { term, identity, .. }: NodeCall,
    Input(order): Input<ReplicaDeletion>,
) -> Reply<bool> {
    Ok(Json(term.call_rules(|rules, _| rules.confirm_deletion(&identity, &order)).await?))
}

async fn poll_assignments(
    call: NodeCall,
    Input(known_version): Input<AssignmentsVersion>,
) -> Reply<Assignments> {
    let session = call.term.call_rules(|rules, _| rules.get_session_id(&call.identity)).await?;
    let mut guard = DisconnectGuard { call: &call, session: Some(session) };
    let result =
        tokio::time::timeout(ASSIGNMENTS_POLL_WAIT, wait_for_assignments(&call, known_version))
            .await;
    guard.session = None;
    Ok(Json(result.map_err(|_| ErrorCode::Pending.with_message("the assignments are unchanged"))??))
}

async fn wait_for_assignments(
    NodeCall { term, identity, .. }: &NodeCall,
    known_version: AssignmentsVersion,
) -> Result<Assignments, ApiError> {
    let signal = term.get_node_signal(&identity.name);
    loop {
        let changed = signal.notified();
        match term.call_rules(|rules, _| rules.get_assignments(identity, known_version)).await? {
            Some(assignments) => return Ok(assignments),
            None => changed.await,
        }
    }
}

/// The server drops a handler when its connection closes, and this reports that to the rules.
struct DisconnectGuard<'a> {
    call: &'a NodeCall,
    session: Option<SessionId>,
}

impl Drop for DisconnectGuard<'_> {
    fn drop(&mut self) {
        let NodeCall { term, identity, .. } = self.call;
        if let Some(session) = self.session.filter(|_| term.get_progress().is_leading()) {
            let _ = term.update_rules(|rules, now| rules.handle_disconnect(now, identity, session));
        }
    }
}
