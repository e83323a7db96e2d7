//! API credentials. A transport turns whatever its peer presents into a [`Principal`], and
//! authorization depends on nothing else.

use std::fmt;
use std::time::SystemTime;

use ring::hmac;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    ApiError, CertificateAuthority, ErrorCode, JoinClaims, JoinToken, MIN_MASTER_KEY_LENGTH,
    NodeRole, PluginCredential, Subject, TokenClaims, TokenInfo,
};

const MIN_SECRET_LENGTH: usize = 16;
const TOKEN_CLAIMS_PREFIX: &str = "pvt:";
const PLUGIN_CLAIMS_PREFIX: &str = "plugin:";
const JOIN_CLAIMS_PREFIX: &str = "join:";

/// A string that `Debug` does not print.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
#[serde(transparent)]
pub struct Secret(String);

impl Secret {
    pub fn new(text: impl Into<String>) -> Self {
        Self(text.into())
    }

    /// 256 bits from a cryptographically secure generator.
    pub fn generate() -> Self {
        Self(encode_hex(&rand::random::<[u8; 32]>()))
    }

    pub fn expose(&self) -> &str {
        &self.0
    }

    /// A token from `token create` names the cluster's CA, so that its holder needs no certificate.
    pub(crate) fn find_ca_fingerprint(&self) -> Option<&str> {
        Some(self.0.strip_prefix(TOKEN_CLAIMS_PREFIX)?.split_once(':')?.0)
    }

    /// The controller node of a plugin's token. Does not verify the token.
    pub fn find_plugin_node(&self) -> Option<String> {
        let (claims, _) = self.0.strip_prefix(PLUGIN_CLAIMS_PREFIX)?.rsplit_once(':')?;
        Some(NodeIdentity::parse(claims)?.name)
    }

    /// Compares in constant time.
    pub fn matches(&self, candidate: &str) -> bool {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &[]);
        let tag = hmac::sign(&key, self.0.as_bytes());
        hmac::verify(&key, candidate.as_bytes(), tag.as_ref()).is_ok()
    }
}

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        self.matches(&other.0)
    }
}

impl Eq for Secret {}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

/// The authenticated sender of a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Principal {
    Admin,
    ReadOnly,
    Token(TokenClaims),
    Node(NodeIdentity),
    NodePlugin(NodeIdentity),
    JoiningNode(JoinClaims),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeIdentity {
    pub role: NodeRole,
    pub name: String,
    /// Higher in a credential that was issued later. Removing a node revokes the serials that it
    /// has used and all lower ones, so its name can join again only with a new credential.
    pub serial: u64,
}

impl fmt::Display for NodeIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}:{}", self.role, self.name, self.serial)
    }
}

impl NodeIdentity {
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let (role_name, remainder) = text.split_once(':')?;
        let (name, serial) = remainder.rsplit_once(':')?;
        let role = NodeRole::ALL.into_iter().find(|role| role.as_str() == role_name)?;
        Some(Self { role, name: name.into(), serial: serial.parse().ok()? })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ManagerCredentials {
    pub admin_token: Secret,
    pub read_only_token: Secret,
    /// Signs node tokens and join tokens. Only managers hold it.
    pub node_key: Secret,
    /// The first wraps the keys of encrypted volumes. The others only unwrap, until `key rotate` has run.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub master_keys: Vec<Secret>,
    pub authority: CertificateAuthority,
}

impl ManagerCredentials {
    pub fn generate() -> Self {
        Self {
            admin_token: Secret::generate(),
            read_only_token: Secret::generate(),
            node_key: Secret::generate(),
            master_keys: vec![Secret::generate()],
            authority: CertificateAuthority::generate(),
        }
    }

    pub fn validate(&self) -> Result<(), ApiError> {
        if self.master_keys.iter().any(|key| key.0.len() < MIN_MASTER_KEY_LENGTH) {
            return Err(ErrorCode::InvalidArgument.with_message(format!(
                "each of master_keys must have at least {MIN_MASTER_KEY_LENGTH} random characters"
            )));
        }
        let [admin, read_only, key] =
            [&self.admin_token, &self.read_only_token, &self.node_key].map(Secret::expose);
        let is_short = [admin, read_only, key].iter().any(|text| text.len() < MIN_SECRET_LENGTH);
        if is_short || admin == read_only || key == admin || key == read_only {
            return Err(ErrorCode::InvalidArgument.with_message(format!(
                "admin_token, read_only_token and node_key must differ, and each must have at \
                 least {MIN_SECRET_LENGTH} characters"
            )));
        }
        self.authority.validate()
    }

    /// A token of the form `role:name:serial:signature`, for plaintext loopback connections.
    pub fn issue_node_token(&self, role: NodeRole, name: &str) -> Secret {
        let claims = format!("{role}:{name}:{}", get_unix_time_ms());
        Secret(format!("{claims}:{}", self.sign_claims(&claims).0))
    }

    pub fn issue_token(
        &self,
        TokenInfo { name, project, created_at_ms, .. }: &TokenInfo,
    ) -> Result<Secret, ApiError> {
        let (fingerprint, project) =
            (self.authority.compute_fingerprint()?, project.as_deref().unwrap_or_default());
        let claims = format!("{TOKEN_CLAIMS_PREFIX}{fingerprint}:{name}:{project}:{created_at_ms}");
        Ok(Secret(format!("{claims}:{}", self.sign_claims(&claims).0)))
    }

    pub fn issue_plugin_credential(
        &self,
        node: NodeIdentity,
    ) -> Result<PluginCredential, ApiError> {
        let claims = format!("{PLUGIN_CLAIMS_PREFIX}{node}");
        let issued = self.authority.issue_credential(&Subject::NodePlugin(node).into(), None)?;
        let token = Secret(format!("{claims}:{}", self.sign_claims(&claims).0));
        Ok(PluginCredential { token, tls_credential: Secret(issued.format_pem()) })
    }

    pub fn issue_join_token(
        &self,
        claims: &JoinClaims,
        expires_at_ms: u64,
    ) -> Result<JoinToken, ApiError> {
        let claims = format!("{JOIN_CLAIMS_PREFIX}{claims}:{expires_at_ms}");
        let fingerprint = self.authority.compute_fingerprint()?;
        let token = Secret(format!("{fingerprint}:{claims}:{}", self.sign_claims(&claims).0));
        Ok(JoinToken { token, expires_at_ms })
    }

    pub fn authenticate_token(&self, token: &str) -> Option<Principal> {
        if let Some(principal) = self.authenticate_signed_token(token) {
            Some(principal)
        } else if self.admin_token.matches(token) {
            Some(Principal::Admin)
        } else {
            self.read_only_token.matches(token).then_some(Principal::ReadOnly)
        }
    }

    fn authenticate_signed_token(&self, token: &str) -> Option<Principal> {
        let (claims, signature) = token.rsplit_once(':')?;
        if !self.sign_claims(claims).matches(signature) {
            return None;
        }
        if let Some(fields) = claims.strip_prefix(TOKEN_CLAIMS_PREFIX) {
            let [_, name, project, time] = Vec::from_iter(fields.split(':')).try_into().ok()?;
            let project = Some(project.to_owned()).filter(|project| !project.is_empty());
            return Some(Principal::Token(TokenClaims {
                name: name.into(),
                project,
                created_at_ms: time.parse().ok()?,
            }));
        }
        if let Some(identity) = claims.strip_prefix(PLUGIN_CLAIMS_PREFIX) {
            return NodeIdentity::parse(identity).map(Principal::NodePlugin);
        }
        let Some(join_claims) = claims.strip_prefix(JOIN_CLAIMS_PREFIX) else {
            return NodeIdentity::parse(claims).map(Principal::Node);
        };
        let (claims, expires_at_ms) = join_claims.rsplit_once(':')?;
        let is_current = get_unix_time_ms() < expires_at_ms.parse::<u64>().ok()?;
        JoinClaims::parse(claims).filter(|_| is_current).map(Principal::JoiningNode)
    }

    fn sign_claims(&self, claims: &str) -> Secret {
        let key = hmac::Key::new(hmac::HMAC_SHA256, self.node_key.0.as_bytes());
        Secret(encode_hex(hmac::sign(&key, claims.as_bytes()).as_ref()))
    }
}

pub fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}

pub(crate) fn encode_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_token_is_bound_to_its_name_role_and_cluster() {
        let credentials = ManagerCredentials::generate();
        let token = credentials.issue_node_token(NodeRole::Replica, "node-1").0;
        let Some(Principal::Node(identity)) = credentials.authenticate_token(&token) else {
            panic!("expected a node principal");
        };
        assert_eq!((identity.role, identity.name.as_str()), (NodeRole::Replica, "node-1"));
        assert_eq!(credentials.authenticate_token(&token.replace("node-1", "node-2")), None);
        assert_eq!(credentials.authenticate_token(&token.replace("replica", "controller")), None);
        assert_eq!(credentials.authenticate_token(""), None);
        assert_eq!(ManagerCredentials::generate().authenticate_token(&token), None);
    }
}
