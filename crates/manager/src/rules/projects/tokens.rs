//! Creates, checks and revokes tokens.
//!
//! A token is valid only while it has a record, so lost metadata ends it. A restore could bring back the
//! record of a revoked one. The nodes therefore keep each revocation, as they keep those of other nodes.
//! Most nodes have it when `token revoke` returns, and a leader accepts no token before most have reported to it.

use std::time::Instant;

use pipevol_api::{
    ApiError, CreateTokenRequest, ErrorCode, NodeRole, Page, PageQuery, Role, TokenClaims,
    TokenInfo, validate_name,
};
use pipevol_protocol::FeatureLevel;
use serde::Serialize;

use super::Projects;
use crate::rules::cluster::Cluster;
use crate::rules::commands::Outcome;
use crate::rules::descriptions::build_page;
use crate::rules::feature_gate::require_feature_level;
use crate::rules::manager::Manager;
use crate::rules::nodes::{self, Node};
use crate::rules::records::StoredRecord;

const DAY_MS: u64 = 24 * 3_600_000;
const DEFAULT_LIFETIME_MS: u64 = 90 * DAY_MS;
const MAX_LIFETIME_MS: u64 = 365 * DAY_MS;
const MAX_TOKEN_COUNT: usize = 20_000;

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum TokenAction {
    Create(CreateTokenRequest),
    Revoke,
}

impl StoredRecord for TokenInfo {
    fn get_key(&self) -> String {
        format!("tokens/{}", self.name)
    }
}

/// No node can have this name.
fn format_revocation_name(token: &str) -> String {
    format!("token:{token}")
}

impl Projects {
    pub fn load_token(&mut self, record: TokenInfo) {
        self.tokens.insert(record.name.clone(), record);
    }
}

/// Returns `None` also for a revoked token whose record a restore has brought back.
fn find_token<'a>(cluster: &'a Cluster, name: &str) -> Option<&'a TokenInfo> {
    let min_time_ms = cluster.nodes.get_min_serial(&format_revocation_name(name));
    cluster.projects.tokens.get(name).filter(|token| token.created_at_ms >= min_time_ms)
}

fn holds_for_most_nodes(cluster: &Cluster, predicate: fn(&Node) -> bool) -> bool {
    let nodes = cluster
        .nodes
        .values()
        .filter(|node| node.record.role != NodeRole::Manager && !node.record.is_removed());
    2 * nodes.clone().filter(|node| predicate(node)).count() > nodes.count()
}

pub fn execute_token_action(
    cluster: &mut Cluster,
    now: Instant,
    name: &str,
    action: &TokenAction,
) -> Result<(), ApiError> {
    match action {
        TokenAction::Create(request) => create_token(cluster, now, request),
        TokenAction::Revoke => {
            let token =
                cluster.projects.tokens.remove(name).ok_or_else(|| create_absence_error(name))?;
            cluster.write_queue.delete_record(&token);
            nodes::revoke_credentials(
                cluster,
                now,
                &format_revocation_name(name),
                token.created_at_ms + 1,
            );
            Ok(())
        }
    }
}

pub fn get_token_outcome(
    cluster: &Cluster,
    name: &str,
    action: &TokenAction,
) -> Result<Outcome, ApiError> {
    match action {
        TokenAction::Create(_) => find_token(cluster, name).cloned().map(Outcome::Token).ok_or_else(|| create_absence_error(name)),
        TokenAction::Revoke if holds_for_most_nodes(cluster, Node::has_applied_all) => Ok(Outcome::Done),
        TokenAction::Revoke => Err(ErrorCode::Pending.with_message(format!(
            "token {name} is revoked, but a restore of the metadata could undo that until most nodes have heard of it"
        ))),
    }
}

fn create_absence_error(name: &str) -> ApiError {
    ErrorCode::NotFound
        .with_message(format!("token {name:?} does not exist; see `pipevol token list`"))
}

fn create_token(
    cluster: &mut Cluster,
    now: Instant,
    request: &CreateTokenRequest,
) -> Result<(), ApiError> {
    let CreateTokenRequest { name, project, role, lifetime_ms } = request.clone();
    let (lifetime_ms, time_ms) =
        (lifetime_ms.unwrap_or(DEFAULT_LIFETIME_MS), cluster.term.get_unix_time_ms(now));
    validate_name("token", &name)?;
    require_feature_level(cluster, FeatureLevel::V6, "create a token")?;
    project.iter().try_for_each(|project| cluster.projects.require_project(project))?;
    let refusal = if project.is_none() && role != Role::Reader {
        (ErrorCode::InvalidArgument, "a token without a project must have the role reader".into())
    } else if !(1..=MAX_LIFETIME_MS).contains(&lifetime_ms) {
        (ErrorCode::InvalidArgument, "the lifetime of a token must be from 1 ms to 365 days".into())
    } else if find_token(cluster, &name).is_some_and(|token| token.expires_at_ms > time_ms) {
        (
            ErrorCode::AlreadyExists,
            format!("token {name} already exists; revoke it, or choose another name"),
        )
    } else if cluster.projects.tokens.len() >= MAX_TOKEN_COUNT {
        (
            ErrorCode::FailedPrecondition,
            format!("the cluster has the maximum of {MAX_TOKEN_COUNT} tokens"),
        )
    } else {
        let earlier = cluster.projects.tokens.get(&name).map_or(0, |token| token.created_at_ms + 1);
        let created_at_ms =
            time_ms.max(earlier).max(cluster.nodes.get_min_serial(&format_revocation_name(&name)));
        let token = TokenInfo {
            name,
            project,
            role,
            created_at_ms,
            expires_at_ms: time_ms + lifetime_ms,
            token: None,
        };
        cluster.write_queue.put_record(&token);
        cluster.projects.load_token(token);
        return Ok(());
    };
    Err(ErrorCode::with_message(refusal.0, refusal.1))
}

impl Manager {
    pub fn list_tokens(&self, query: &PageQuery) -> Page<TokenInfo> {
        build_page(
            &self.cluster.projects.tokens,
            &PageQuery { project: None, ..query.clone() },
            |token| {
                find_token(&self.cluster, &token.name)
                    .filter(|_| query.project.is_none() || query.project == token.project)
                    .cloned()
            },
        )
    }

    /// Returns the role of a valid token.
    pub fn check_token(&self, now: Instant, claims: &TokenClaims) -> Result<Role, ApiError> {
        let (cluster, name) = (&self.cluster, &claims.name);
        let token = find_token(cluster, name).filter(|token| {
            (token.created_at_ms, &token.project) == (claims.created_at_ms, &claims.project)
        });
        let problem = match token {
            None => "was revoked or replaced",
            Some(token) if token.expires_at_ms <= cluster.term.get_unix_time_ms(now) => {
                "has expired"
            }
            Some(token) => {
                if !holds_for_most_nodes(cluster, |node| node.software_version.is_some()) {
                    let message = "the metadata may lack revocations, so tokens are refused until most nodes have reported";
                    return Err(ErrorCode::Unavailable.with_message(message));
                }
                return Ok(token.role);
            }
        };
        Err(ErrorCode::Unauthenticated.with_message(format!("token {name} {problem}")))
    }
}
