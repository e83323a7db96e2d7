//! Membership commits. A standby forwards them, because a volume that has lost a replica stalls without
//! one, and its controller node may reach no other manager.

use std::sync::Arc;

use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use pipevol_api::{ApiError, CommitReply, ErrorCode, ForwardedCommit, Grant, NodeAgent, NodeRole};
use pipevol_protocol::{CommitOutcome, CommitRequest};

use super::Server;
use super::request::{Input, NodeCall, NodeSender, Reply};
use crate::term::Term;

pub fn build_router() -> Router<Arc<Server>> {
    Router::new()
        .route("/v1/agent/commit", post(receive_commit))
        .route("/v1/agent/forwarded-commit", post(receive_forwarded_commit))
}

async fn receive_commit(
    State(server): State<Arc<Server>>,
    NodeSender { identity, .. }: NodeSender,
    Input(request): Input<CommitRequest>,
) -> Reply<CommitReply> {
    let commit = ForwardedCommit { controller: identity, request };
    Ok(Json(match server.get_term() {
        Ok(term) => execute_commit(&server, &term, commit).await?,
        // After this refusal, the controller tries the other managers.
        Err(refusal) => forward_commit(&server, &commit).await.ok_or(refusal)?,
    }))
}

async fn receive_forwarded_commit(
    NodeCall { server, term, identity, .. }: NodeCall,
    Input(commit): Input<ForwardedCommit>,
) -> Reply<CommitReply> {
    if identity.role != NodeRole::Manager {
        let error = ErrorCode::PermissionDenied.with_message("only a manager can forward a commit");
        return Err(error.into());
    }
    term.update_rules(|rules, _| rules.check_credential(&identity))??;
    Ok(Json(execute_commit(&server, &term, commit).await?))
}

/// A leader that has stopped answering must not delay the commit to its successor.
async fn forward_commit(server: &Server, commit: &ForwardedCommit) -> Option<CommitReply> {
    let mut agents = server.agent.clone();
    let agent = agents.borrow_and_update().clone().filter(NodeAgent::is_registered)?;
    tokio::select! {
        result = agent.forward_commit(commit) => {
            result.inspect_err(|error| tracing::debug!(%error, "cannot forward a commit")).ok()
        }
        _ = agents.changed() => None,
    }
}

async fn execute_commit(
    server: &Server,
    term: &Term,
    ForwardedCommit { controller, request }: ForwardedCommit,
) -> Result<CommitReply, ApiError> {
    let (volume, requested_epoch) = (request.volume, request.membership.epoch);
    let outcome = term
        .call_rules_urgently(|rules, now| rules.handle_commit(now, &controller, request))
        .await?;
    let grant = match &outcome {
        CommitOutcome::Current(stored) if stored.epoch >= requested_epoch => {
            let grant = Grant { controller: &controller, volume, epoch: stored.epoch };
            Some(server.config.credentials.authority.sign_grant(&grant)?)
        }
        _ => None,
    };
    Ok(CommitReply { outcome, grant })
}
