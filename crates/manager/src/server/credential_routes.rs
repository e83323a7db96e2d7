//! The routes that issue join tokens, node certificates and the credentials of plugins.

use std::time::Duration;

use axum::Json;
use pipevol_api::{
    ApiError, Claims, ErrorCode, JoinClaims, JoinReply, JoinRequest, JoinScope, JoinToken,
    JoinTokenRequest, ManagerConfig, NodeIdentity, NodeRole, PluginCredential, Renewal, Subject,
    get_unix_time_ms, validate_name,
};

use super::request::{Input, JoinCall, NoInput, NodeCall, Operator, Reply};

const DEFAULT_TOKEN_LIFETIME_MS: u64 = 15 * 60_000;
const MAX_TOKEN_LIFETIME_MS: u64 = 24 * 3_600_000;
/// So a node that stops can stay down for nine tenths of the lifetime.
const RENEWALS_PER_LIFETIME: u64 = 10;

pub async fn create_join_token(
    operator: Operator,
    Input(JoinTokenRequest { scope, lifetime_ms, node_count }): Input<JoinTokenRequest>,
) -> Reply<JoinToken> {
    let lifetime_ms = lifetime_ms.unwrap_or(DEFAULT_TOKEN_LIFETIME_MS);
    if lifetime_ms > MAX_TOKEN_LIFETIME_MS {
        let message = "the lifetime of a join token must be at most 24 hours";
        return Err(ErrorCode::InvalidArgument.with_message(message).into());
    }
    if let JoinScope::Node(name) = &scope {
        validate_name("node", name)?;
    }
    let claims =
        JoinClaims { id: rand::random(), node_count: node_count.map_or(1, u32::from), scope };
    let Operator { server, actor, .. } = operator;
    let term = server.get_term()?;
    let audited = term.call_rules(|rules, now| {
        rules.record_join_token(now, actor, &claims, lifetime_ms);
        Ok(())
    });
    audited.await?;
    Ok(Json(server.config.credentials.issue_join_token(&claims, get_unix_time_ms() + lifetime_ms)?))
}

pub async fn create_plugin_credential(
    Operator { server, actor, names, .. }: Operator,
    _: Input<NoInput>,
) -> Reply<PluginCredential> {
    let term = server.get_term()?;
    let identity = term.call_rules(|rules, now| {
        let identity = rules.get_controller_identity(&names.node)?;
        rules.record_audit_event(
            now,
            actor,
            format!("node {}: create-plugin-credential", names.node),
        );
        Ok(identity)
    });
    Ok(Json(server.config.credentials.issue_plugin_credential(identity.await?)?))
}

pub async fn join_node(
    JoinCall { server, actor, claims }: JoinCall,
    Input(request): Input<JoinRequest>,
) -> Reply<JoinReply> {
    let (term, config) = (server.get_term()?, &server.config);
    if claims.scope == JoinScope::NewManagers && config.etcd.is_none() {
        let message = "a second manager needs etcd; migrate the metadata to etcd first";
        return Err(ErrorCode::FailedPrecondition.with_message(message).into());
    }
    let identity =
        term.call_rules(|rules, now| rules.admit_node(now, actor, &claims, &request)).await?;
    if identity.role == NodeRole::Manager {
        return Ok(Json(JoinReply::Manager(Box::new(config.clone()))));
    }
    let credential = issue_node_certificate(config, identity, request.tls_names)?.credential;
    Ok(Json(JoinReply::Node { cluster_id: config.cluster_id, credential }))
}

pub async fn renew_certificate(call: NodeCall) -> Reply<Renewal> {
    call.term.call_rules(|rules, _| rules.check_credential(&call.identity)).await?;
    Ok(Json(issue_node_certificate(
        &call.server.config,
        call.identity,
        call.peer.list_tls_names(),
    )?))
}

pub fn issue_node_certificate(
    config: &ManagerConfig,
    identity: NodeIdentity,
    tls_names: Vec<String>,
) -> Result<Renewal, ApiError> {
    let lifetime_ms = config.policy.certificate_lifetime_ms;
    let claims = Claims { subject: Subject::Node(identity), tls_names };
    let lifetime = Some(Duration::from_millis(lifetime_ms));
    let credential = config.credentials.authority.issue_credential(&claims, lifetime)?;
    Ok(Renewal { credential, renew_after_ms: lifetime_ms / RENEWALS_PER_LIFETIME })
}
