//! HTTP requests with failover between managers.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use reqwest::{Method, RequestBuilder, StatusCode, Url};
use serde::de::DeserializeOwned;

use crate::{ApiError, ErrorCode, NEXT_PAGE_HEADER, Secret, require_loopback};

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
    token: Secret,
    /// The manager to try first. Clones share it.
    preferred_index: Arc<AtomicUsize>,
}

impl Transport {
    pub fn new(managers: &[String], token: &Secret) -> Result<Self, ApiError> {
        let (http, managers) =
            (build_http_client()?, parse_server_urls("managers", managers)?.into());
        Ok(Self { http, managers, token: token.clone(), preferred_index: Arc::default() })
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
                let request = request.bearer_auth(self.token.expose()).timeout(RESPONSE_TIMEOUT);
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

/// A client that sends credentials only to the URLs that it is given.
pub fn build_http_client() -> Result<reqwest::Client, ApiError> {
    let builder = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
    builder.build().map_err(|error| ErrorCode::Internal.with_message(describe_root_cause(&error)))
}

/// Parses the value of the config key `key`.
pub fn parse_server_urls(key: &str, urls: &[String]) -> Result<Vec<Url>, ApiError> {
    if urls.is_empty() {
        return Err(ErrorCode::InvalidArgument.with_message(format!("`{key}` must list a URL")));
    }
    urls.iter().map(|text| parse_url(key, text)).collect()
}

fn parse_url(key: &str, text: &str) -> Result<Url, ApiError> {
    let create_error = || {
        ErrorCode::InvalidArgument
            .with_message(format!("invalid URL {text:?} in `{key}`: expected http://IP:PORT"))
    };
    let url = Url::parse(text).map_err(|_| create_error())?;
    if url.scheme() != "http" || url.path() != "/" {
        return Err(create_error());
    }
    if url.host_str() != Some("localhost") {
        require_loopback(url.authority().parse().map_err(|_| create_error())?)?;
    }
    Ok(url)
}

pub fn describe_root_cause(error: &dyn Error) -> String {
    error.source().map_or_else(|| error.to_string(), describe_root_cause)
}
