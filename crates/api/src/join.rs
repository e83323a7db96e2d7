//! How a new node gets its first credential.

use std::fmt;
use std::num::NonZeroU32;
use std::time::Duration;

use pipevol_protocol::ClusterId;
use reqwest::{Method, RequestBuilder};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::tls::build_joining_config;
use crate::transport::Transport;
use crate::*;

/// Covers the start of the first manager, and an election.
const JOIN_TIMEOUT: Duration = Duration::from_secs(5);

/// The nodes that a join token admits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum JoinScope {
    /// Controller and replica nodes whose names are not in use.
    #[default]
    NewNodes,
    /// Managers, which receive every secret of the cluster.
    NewManagers,
    /// The controller or replica node with this name, even if it is already in the cluster.
    Node(String),
}

impl fmt::Display for JoinScope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NewNodes => formatter.write_str("nodes"),
            Self::NewManagers => formatter.write_str("managers"),
            Self::Node(name) => write!(formatter, "node/{name}"),
        }
    }
}

impl JoinScope {
    fn parse(text: &str) -> Option<Self> {
        match text {
            "nodes" => Some(Self::NewNodes),
            "managers" => Some(Self::NewManagers),
            _ => Some(Self::Node(text.strip_prefix("node/")?.into())),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct JoinTokenRequest {
    pub scope: JoinScope,
    /// The default is 15 minutes, and the limit is 24 hours.
    pub lifetime_ms: Option<u64>,
    /// How many nodes it admits. The default is 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub node_count: Option<NonZeroU32>,
}

/// What a manager has signed in a join token.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JoinClaims {
    pub id: u64,
    pub node_count: u32,
    pub scope: JoinScope,
}

impl fmt::Display for JoinClaims {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}:{}:{}", self.id, self.node_count, self.scope)
    }
}

impl JoinClaims {
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let [id, node_count, scope] = Vec::from_iter(text.split(':')).try_into().ok()?;
        Some(Self {
            id: u64::from_str_radix(id, 16).ok()?,
            node_count: node_count.parse().ok()?,
            scope: JoinScope::parse(scope)?,
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct JoinToken {
    /// The CA's fingerprint, a colon and a bearer token.
    pub token: Secret,
    /// Unix time.
    pub expires_at_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinRequest {
    pub role: NodeRole,
    pub name: String,
    pub tls_names: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JoinReply {
    Node {
        cluster_id: ClusterId,
        credential: IssuedCredential,
    },
    /// The config of the manager that answered.
    Manager(Box<ManagerConfig>),
}

/// Sends `token` only to a manager whose certificate is from the CA that the token names.
pub async fn join_cluster(
    managers: &[String],
    token: &Secret,
    request: &JoinRequest,
) -> Result<JoinReply, ApiError> {
    let (ca_fingerprint, bearer_token) =
        token.expose().trim().split_once(':').ok_or_else(|| {
            ErrorCode::InvalidArgument
                .with_message("invalid join token; create one with `pipevol cluster token`")
        })?;
    if let Some(url) = managers.iter().find(|url| !url.starts_with("https://")) {
        let message = format!("invalid manager URL {url:?}: expected https://HOST:PORT");
        return Err(ErrorCode::InvalidArgument.with_message(message));
    }
    let tls = build_joining_config(ca_fingerprint);
    let transport = Transport::with_tls_config(managers, Some(Secret::new(bearer_token)), tls)?;
    let configure = |builder: RequestBuilder| builder.json(request);
    Ok(transport.send_request(Method::POST, "agent/join", JOIN_TIMEOUT, configure).await?.body)
}
