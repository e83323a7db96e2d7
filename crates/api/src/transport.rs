//! HTTP requests with failover between managers.

use std::error::Error;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use reqwest::{Method, RequestBuilder, StatusCode, Url};
use serde::de::DeserializeOwned;

use crate::{
    ApiError, ErrorCode, EtcdConfig, NEXT_PAGE_HEADER, NodeRole, Secret, TlsCredential, allow_role,
};

/// A manager executes a request at most once for each value of this header.
pub const REQUEST_ID_HEADER: &str = "idempotency-key";
/// How long a manager holds a request before it answers [`ErrorCode::Pending`].
pub const MAX_SERVER_WAIT: Duration = Duration::from_secs(2);
/// The time that a manager gets to answer, beyond any deliberate wait.
pub(crate) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct Reply<T> {
    pub body: T,
    pub next_after: Option<String>,
}

#[derive(Clone, Debug)]
pub(crate) struct Transport {
    http: reqwest::Client,
    managers: Arc<[Url]>,
    token: Option<Secret>,
    /// The manager to try first. Clones share it.
    preferred_index: Arc<AtomicUsize>,
}

impl Transport {
    pub fn new(
        managers: &[String],
        token: Option<Secret>,
        credential: Option<&TlsCredential>,
    ) -> Result<Self, ApiError> {
        match credential {
            Some(credential) => {
                let tls = credential.build_client_config(allow_role(NodeRole::Manager));
                Self::with_tls_config(managers, token, tls)
            }
            None if managers.iter().any(|url| url.starts_with("https:")) => {
                Err(ErrorCode::InvalidArgument
                    .with_message("an https URL requires `tls_credential`"))
            }
            None => Self::with_http_client(managers, token, build_http_client()?),
        }
    }

    pub fn with_tls_config(
        managers: &[String],
        token: Option<Secret>,
        tls: rustls::ClientConfig,
    ) -> Result<Self, ApiError> {
        Self::with_http_client(managers, token, build_https_client(tls)?)
    }

    fn with_http_client(
        managers: &[String],
        token: Option<Secret>,
        http: reqwest::Client,
    ) -> Result<Self, ApiError> {
        let managers = parse_server_urls("managers", managers)?.into();
        Ok(Self { http, managers, token, preferred_index: Arc::default() })
    }

    /// Tries every manager, in rounds, until one answers or `failover_timeout` has passed.
    pub async fn send_request<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        failover_timeout: Duration,
        configure: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Reply<T>, ApiError> {
        let started_at = Instant::now();
        loop {
            let mut failures = Vec::new();
            let first_index = self.preferred_index.load(Ordering::Relaxed);
            for index in (first_index..self.managers.len()).chain(0..first_index) {
                let manager = &self.managers[index];
                let request = self.http.request(method.clone(), format!("{manager}v1/{path}"));
                let mut request = request.timeout(RESPONSE_TIMEOUT);
                if let Some(token) = &self.token {
                    request = request.bearer_auth(token.expose());
                }
                match execute_request(configure(request)).await {
                    Err(error) if error.code == ErrorCode::Unavailable => {
                        failures.push(format!("{}: {error}", manager.authority()));
                    }
                    result => {
                        self.preferred_index.store(index, Ordering::Relaxed);
                        return result;
                    }
                }
            }
            if started_at.elapsed() >= failover_timeout {
                return Err(ErrorCode::Unavailable.with_message(format!(
                    "no manager is available ({}); check that the managers are running, or start \
                     a local cluster with `pipevol up`",
                    failures.join("; ")
                )));
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    pub fn get_manager_count(&self) -> usize {
        self.managers.len()
    }
}

async fn execute_request<T: DeserializeOwned>(
    request: RequestBuilder,
) -> Result<Reply<T>, ApiError> {
    let convert_error = |error: reqwest::Error| {
        let code =
            if error.is_builder() { ErrorCode::InvalidArgument } else { ErrorCode::Unavailable };
        code.with_message(describe_root_cause(&error))
    };
    let response = request.send().await.map_err(convert_error)?;
    let status = response.status();
    let next_after = response.headers().get(NEXT_PAGE_HEADER);
    let next_after = next_after.and_then(|value| value.to_str().ok()).map(String::from);
    let bytes = response.bytes().await.map_err(convert_error)?;
    let result = match status {
        StatusCode::OK => serde_json::from_slice(&bytes).map(|body| Ok(Reply { body, next_after })),
        _ => serde_json::from_slice(&bytes).map(Err),
    };
    result.unwrap_or_else(|error| {
        Err(ErrorCode::Unavailable.with_message(format!("invalid response ({status}): {error}")))
    })
}

impl EtcdConfig {
    pub fn build_http_client(&self) -> Result<reqwest::Client, ApiError> {
        let tls = self.build_tls_config();
        build_https_client(
            tls.map_err(|error| ErrorCode::InvalidArgument.with_message(error.to_string()))?,
        )
    }
}

/// A client for `http` URLs. It trusts no certificate.
pub fn build_http_client() -> Result<reqwest::Client, ApiError> {
    EtcdConfig::default().build_http_client()
}

/// A client that sends credentials only to the URLs that it is given.
fn build_https_client(tls: rustls::ClientConfig) -> Result<reqwest::Client, ApiError> {
    let builder = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
    builder
        .tls_backend_preconfigured(tls)
        .build()
        .map_err(|error| ErrorCode::Internal.with_message(describe_root_cause(&error)))
}

/// Parses the value of the config key `key`.
pub fn parse_server_urls(key: &str, urls: &[String]) -> Result<Vec<Url>, ApiError> {
    if urls.is_empty() {
        return Err(ErrorCode::InvalidArgument.with_message(format!("`{key}` must list a URL")));
    }
    urls.iter().map(|text| parse_url(key, text)).collect()
}

fn parse_url(key: &str, text: &str) -> Result<Url, ApiError> {
    let is_allowed = |url: &Url| {
        let is_loopback = url.host_str() == Some("localhost")
            || url.authority().parse().is_ok_and(|address: SocketAddr| address.ip().is_loopback());
        url.path() == "/" && (url.scheme() == "https" || url.scheme() == "http" && is_loopback)
    };
    Url::parse(text).ok().filter(is_allowed).ok_or_else(|| {
        ErrorCode::InvalidArgument.with_message(format!(
            "invalid URL {text:?} in `{key}`: expected https://HOST:PORT, or http://IP:PORT with a \
             loopback address"
        ))
    })
}

pub fn describe_root_cause(error: &dyn Error) -> String {
    error.source().map_or_else(|| error.to_string(), describe_root_cause)
}
