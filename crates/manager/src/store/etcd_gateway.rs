//! Requests to etcd's JSON gateway, with authentication and failover between members.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use pipevol_api::{EtcdConfig, EtcdUser, describe_root_cause, parse_server_urls};
use reqwest::{RequestBuilder, Response, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::StoreError;

/// Short enough that a leader can try a second member before its lease ends.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// etcd checks a password with bcrypt, which is slow by design.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct EtcdGateway {
    http: reqwest::Client,
    endpoints: Vec<Url>,
    preferred_index: AtomicUsize,
    user: Option<EtcdUser>,
    token: Mutex<Option<String>>,
}

#[derive(Debug, thiserror::Error)]
enum RequestError {
    #[error("{}", describe_root_cause(.0))]
    Transport(#[from] reqwest::Error),
    #[error("{0}")]
    Rejected(String),
}

#[derive(Deserialize)]
struct ErrorBody {
    message: String,
}

#[derive(Deserialize)]
struct AuthenticateResponse {
    token: String,
}

impl EtcdGateway {
    pub fn new(config: &EtcdConfig) -> Result<Self, StoreError> {
        let convert_error = |error: pipevol_api::ApiError| StoreError::EtcdConfig(error.message);
        Ok(Self {
            http: config.build_http_client().map_err(convert_error)?,
            endpoints: parse_server_urls("endpoints", &config.endpoints).map_err(convert_error)?,
            preferred_index: AtomicUsize::new(0),
            user: config.user.clone(),
            token: Mutex::new(None),
        })
    }

    /// Tries each member once, so the request must be safe to repeat.
    pub async fn call_method<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &Value,
    ) -> Result<T, StoreError> {
        let mut failures = Vec::new();
        let first_index = self.preferred_index.load(Ordering::Relaxed);
        for index in (first_index..self.endpoints.len()).chain(0..first_index) {
            let endpoint = &self.endpoints[index];
            let call = async { Ok(self.send_request(endpoint, path, body).await?.json().await?) };
            match call.await {
                Ok(response) => {
                    self.preferred_index.store(index, Ordering::Relaxed);
                    return Ok(response);
                }
                Err::<_, RequestError>(error) => {
                    failures.push(format!("{}: {error}", endpoint.authority()))
                }
            }
        }
        Err(StoreError::Unavailable(failures.join("; ")))
    }

    /// Starts a streaming method on the member that answered last.
    pub async fn open_stream(&self, path: &str, body: &Value) -> Option<Response> {
        let endpoint = &self.endpoints[self.preferred_index.load(Ordering::Relaxed)];
        self.send_request(endpoint, path, body).await.ok()
    }

    /// A token expires when it is idle, when a member restarts and when users change, each with
    /// another error. So any rejected request is repeated once with a new token.
    async fn send_request(
        &self,
        endpoint: &Url,
        path: &str,
        body: &Value,
    ) -> Result<Response, RequestError> {
        let build_request = |path: &str, body: &Value| {
            self.http.post(format!("{endpoint}v3/{path}")).json(body).timeout(REQUEST_TIMEOUT)
        };
        let Some(user) = &self.user else {
            return execute_request(build_request(path, body)).await;
        };
        let send_with_token =
            |token| execute_request(build_request(path, body).header("authorization", token));
        let lock_token = || self.token.lock().expect("no panic occurs under this lock");
        let cached_token = lock_token().clone();
        if let Some(token) = cached_token {
            match send_with_token(token).await {
                Err(RequestError::Rejected(_)) => {}
                result => return result,
            }
        }
        let login = json!({ "name": user.name, "password": user.password.expose() });
        let request = build_request("auth/authenticate", &login).timeout(AUTHENTICATION_TIMEOUT);
        let AuthenticateResponse { token } = execute_request(request).await?.json().await?;
        *lock_token() = Some(token.clone());
        send_with_token(token).await
    }
}

async fn execute_request(request: RequestBuilder) -> Result<Response, RequestError> {
    let response = request.send().await?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    // The gateway's own refusals, such as that of a client certificate with a Common Name, are plain text.
    let text = response.text().await?;
    let body = serde_json::from_str::<ErrorBody>(&text);
    Err(RequestError::Rejected(
        body.map_or_else(|_| format!("{status} {:.300}", text.trim()), |body| body.message),
    ))
}
