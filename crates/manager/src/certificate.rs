//! A manager holds the CA's key, so it issues its own certificate and keeps it in memory.

use std::convert::Infallible;
use std::time::Duration;

use pipevol_api::{
    ApiError, ManagerConfig, NodeIdentity, NodeRole, Renewal, TlsCredential, get_unix_time_ms,
};

use crate::server::issue_node_certificate;

/// A certificate that was issued while the clock was wrong is replaced within this time.
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(60);

pub fn issue_own_credential(config: &ManagerConfig) -> Result<TlsCredential, ApiError> {
    TlsCredential::from_pem(&issue_certificate(config)?.credential.format_pem())
}

pub async fn run_renewals(
    config: &ManagerConfig,
    credential: &TlsCredential,
) -> Result<Infallible, ApiError> {
    loop {
        let renewal = issue_certificate(config)?;
        if let Err(error) = credential.replace_certificate(&renewal.credential.format_pem()) {
            tracing::warn!(%error, "cannot renew the certificate; check the clock");
        }
        tokio::time::sleep(renewal.get_delay().min(MAX_RENEWAL_INTERVAL)).await;
    }
}

fn issue_certificate(config: &ManagerConfig) -> Result<Renewal, ApiError> {
    let name = config.node.name.clone();
    let identity = NodeIdentity { role: NodeRole::Manager, name, serial: get_unix_time_ms() };
    let address = config.node.get_advertised_address().ip().to_string();
    issue_node_certificate(config, identity, [&[address], &config.tls_names[..]].concat())
}
