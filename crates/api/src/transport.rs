//! HTTP requests with failover between managers.

use std::error::Error;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use pipevol_files::replace_private_file;
use reqwest::{Method, RequestBuilder, StatusCode, Url};
use serde::de::DeserializeOwned;

use crate::manager_list::{ManagerList, STANDBYS_HEADER};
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
    standbys: Option<String>,
}

#[derive(Clone, Debug)]
pub(crate) struct Transport {
    http: reqwest::Client,
    /// Clones share it.
    managers: Arc<Mutex<ManagerList>>,
    token: Option<Secret>,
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
        let managers = ManagerList::new(parse_server_urls("managers", managers)?);
        Ok(Self { http, managers: Arc::new(managers.into()), token })
    }

    pub fn enable_discovery(&self, sibling_path: &Path) {
        self.lock_managers().enable_discovery(sibling_path);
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
            let managers = self.lock_managers().list_urls();
            for manager in managers {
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
                        let standbys = result
                            .as_ref()
                            .ok()
                            .and_then(|reply: &Reply<T>| reply.standbys.clone());
                        self.record_answer(manager, standbys).await;
                        return result;
                    }
                }
            }
            if started_at.elapsed() >= failover_timeout {
                return Err(ErrorCode::Unavailable.with_message(format!(
                    "no manager is available ({}); check that the managers are running and reachable",
                    failures.join("; ")
                )));
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// A transport that tries only the manager that answered last.
    pub fn restrict_to_leader(&self) -> Self {
        let leader = self.lock_managers().list_urls().into_iter().take(1).collect();
        Self { managers: Arc::new(ManagerList::new(leader).into()), ..self.clone() }
    }

    pub fn get_manager_count(&self) -> usize {
        self.lock_managers().list_urls().len()
    }

    async fn record_answer(&self, leader: Url, standbys: Option<String>) {
        let update = self.lock_managers().record_answer(leader, standbys.as_deref());
        let Some((path, text)) = update else { return };
        let written = tokio::task::spawn_blocking(move || replace_private_file(&path, text));
        if let Ok(Err(error)) = written.await {
            tracing::warn!(%error, "cannot cache the list of managers");
        }
    }

    fn lock_managers(&self) -> MutexGuard<'_, ManagerList> {
        self.managers.lock().expect("no panic occurs under this lock")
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
    let [next_after, standbys] = [NEXT_PAGE_HEADER, STANDBYS_HEADER]
        .map(|name| response.headers().get(name)?.to_str().ok().map(String::from));
    let bytes = response.bytes().await.map_err(convert_error)?;
    let result = match status {
        StatusCode::OK => {
            serde_json::from_slice(&bytes).map(|body| Ok(Reply { body, next_after, standbys }))
        }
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

pub(crate) fn parse_url(key: &str, text: &str) -> Result<Url, ApiError> {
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
