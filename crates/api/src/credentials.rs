//! API credentials. A transport turns whatever its peer presents into a [`Principal`], and
//! authorization depends on nothing else.

use std::fmt;
use std::net::SocketAddr;
use std::time::SystemTime;

use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::{ApiError, ErrorCode, NodeRole};

const MIN_SECRET_LENGTH: usize = 16;

/// A string that `Debug` does not print.
#[derive(Clone, Serialize, Deserialize)]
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

    /// Compares in constant time.
    pub fn matches(&self, candidate: &str) -> bool {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &[]);
        let tag = hmac::sign(&key, self.0.as_bytes());
        hmac::verify(&key, candidate.as_bytes(), tag.as_ref()).is_ok()
    }
}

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
    Node(NodeIdentity),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeIdentity {
    pub role: NodeRole,
    pub name: String,
    /// Higher in a credential that was issued later. Removing a node revokes the serials that it
    /// has used and all lower ones, so its name can join again only with a new credential.
    pub serial: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ManagerCredentials {
    pub admin_token: Secret,
    pub read_only_token: Secret,
    /// Signs node tokens. Only managers hold it.
    pub node_key: Secret,
}

impl ManagerCredentials {
    pub fn generate() -> Self {
        Self {
            admin_token: Secret::generate(),
            read_only_token: Secret::generate(),
            node_key: Secret::generate(),
        }
    }

    pub fn validate(&self) -> Result<(), ApiError> {
        let [admin, read_only, key] =
            [&self.admin_token, &self.read_only_token, &self.node_key].map(Secret::expose);
        let is_short = [admin, read_only, key].iter().any(|text| text.len() < MIN_SECRET_LENGTH);
        if is_short || admin == read_only || key == admin || key == read_only {
            return Err(ErrorCode::InvalidArgument.with_message(format!(
                "admin_token, read_only_token and node_key must differ, and each must have at \
                 least {MIN_SECRET_LENGTH} characters"
            )));
        }
        Ok(())
    }

    /// A token of the form `role:name:serial:signature`.
    pub fn issue_node_token(&self, role: NodeRole, name: &str) -> Secret {
        let claims = format!("{role}:{name}:{}", get_unix_time_ms());
        Secret(format!("{claims}:{}", self.sign_claims(&claims).0))
    }

    pub fn authenticate_token(&self, token: &str) -> Option<Principal> {
        if let Some(identity) = self.authenticate_node_token(token) {
            Some(Principal::Node(identity))
        } else if self.admin_token.matches(token) {
            Some(Principal::Admin)
        } else {
            self.read_only_token.matches(token).then_some(Principal::ReadOnly)
        }
    }

    fn authenticate_node_token(&self, token: &str) -> Option<NodeIdentity> {
        let (claims, signature) = token.rsplit_once(':')?;
        if !self.sign_claims(claims).matches(signature) {
            return None;
        }
        let (role_name, remainder) = claims.split_once(':')?;
        let (name, serial) = remainder.rsplit_once(':')?;
        let role = NodeRole::ALL.into_iter().find(|role| role.as_str() == role_name)?;
        Some(NodeIdentity { role, name: name.into(), serial: serial.parse().ok()? })
    }

    fn sign_claims(&self, claims: &str) -> Secret {
        let key = hmac::Key::new(hmac::HMAC_SHA256, self.node_key.0.as_bytes());
        Secret(encode_hex(hmac::sign(&key, claims.as_bytes()).as_ref()))
    }
}

/// Links are authenticated but not encrypted, so none may leave the host.
pub fn require_loopback(address: SocketAddr) -> Result<(), ApiError> {
    if address.ip().is_loopback() {
        return Ok(());
    }
    Err(ErrorCode::InvalidArgument.with_message(format!(
        "address {address} requires TLS, which is not configured; use a loopback address such as \
         127.0.0.1:{}",
        address.port()
    )))
}

pub fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}

fn encode_hex(bytes: &[u8]) -> String {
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
