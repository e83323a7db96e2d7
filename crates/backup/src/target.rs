//! Connects to the bucket or the directory of a target.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, Checksum};
use object_store::client::{HttpClient, HttpConnector};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{BackoffConfig, ClientOptions, ObjectStore, RetryConfig};
use pipevol_api::TargetSpec;
use url::Url;

use crate::envelope::EncryptionKey;
use crate::{BackupError, Result};

const MIN_KEY_LENGTH: usize = 32;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A pack must take less than this, which needs about 1 Mbit/s for each of a transfer's connections.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(90);
/// A job repeats a failed step itself, and a command should report an outage soon.
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_RETRY_COUNT: usize = 4;

enum Location {
    Bucket { name: String, prefix: Path },
    Directory(PathBuf),
}

pub fn create_directory(spec: &TargetSpec) -> Result<()> {
    match parse_location(spec)? {
        Location::Directory(path) => {
            pipevol_files::create_private_directory(&path).map_err(create_invalid_error)
        }
        Location::Bucket { .. } => Ok(()),
    }
}

pub fn open_store(spec: &TargetSpec) -> Result<Arc<dyn ObjectStore>> {
    Ok(match parse_location(spec)? {
        Location::Directory(path) => {
            let store = LocalFileSystem::new_with_prefix(path).map_err(create_invalid_error)?;
            Arc::new(store.with_fsync(true))
        }
        Location::Bucket { name, prefix } => {
            let store = configure_bucket(spec)?.with_bucket_name(name).build();
            Arc::new(PrefixStore::new(store.map_err(create_invalid_error)?, prefix))
        }
    })
}

pub fn derive_key(spec: &TargetSpec) -> Result<Option<EncryptionKey>> {
    let Some(text) = spec.key.as_ref().map(|key| key.expose().trim()) else { return Ok(None) };
    if text.len() < MIN_KEY_LENGTH {
        return Err(create_invalid_error(format!(
            "a key needs at least {MIN_KEY_LENGTH} random characters; create a key file with \
             `openssl rand -hex 32`"
        )));
    }
    Ok(Some(EncryptionKey::derive(text.as_bytes())))
}

fn parse_location(spec: &TargetSpec) -> Result<Location> {
    let url = parse_url(&spec.url);
    let has_s3_options =
        spec.endpoint.is_some() || spec.region.is_some() || spec.credentials.is_some();
    let location = url.and_then(|url| match url.scheme() {
        "s3" if url.port().is_none() => {
            let prefix = Path::from_url_path(url.path()).ok()?;
            Some(Location::Bucket { name: url.host_str()?.into(), prefix })
        }
        "file" if spec.url.starts_with("file:///") => {
            url.to_file_path().ok().map(Location::Directory)
        }
        _ => None,
    });
    match location {
        Some(Location::Directory(_)) if has_s3_options => {
            Err(create_invalid_error("a directory takes no endpoint, region or credentials"))
        }
        location => location.ok_or_else(|| {
            create_invalid_error("the URL of a target must be s3://BUCKET/PREFIX or file:///PATH")
        }),
    }
}

/// URLs appear in messages and listings, so they must not carry a credential.
fn parse_url(text: &str) -> Option<Url> {
    Url::parse(text).ok().filter(|url| {
        url.username().is_empty() && [url.password(), url.query(), url.fragment()] == [None; 3]
    })
}

fn configure_bucket(spec: &TargetSpec) -> Result<AmazonS3Builder> {
    // Without keys, the client would query the host's instance metadata service.
    let keys = spec.credentials.as_ref().ok_or_else(|| {
        create_invalid_error("an S3 target needs credentials; pass --credentials-file")
    })?;
    // The signer panics on text that is not a valid header value.
    let is_printable =
        |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic());
    if !keys.iter_secrets().all(|secret| is_printable(secret.expose())) {
        return Err(create_invalid_error(
            "each credential must be printable ASCII, without spaces",
        ));
    }
    let region = spec.region.as_deref().unwrap_or("us-east-1");
    pipevol_api::validate_name("region", region).map_err(create_invalid_error)?;
    let retry = RetryConfig {
        backoff: BackoffConfig::default(),
        max_retries: MAX_RETRY_COUNT,
        retry_timeout: RETRY_TIMEOUT,
    };
    let mut builder = AmazonS3Builder::new()
        .with_region(region)
        .with_access_key_id(keys.access_key_id.expose())
        .with_secret_access_key(keys.secret_access_key.expose())
        .with_retry(retry)
        // The signature covers this checksum. SHA-256 of the payload would take a quarter of a backup's CPU time.
        .with_checksum_algorithm(Checksum::CRC64NVME)
        .with_unsigned_payload(true)
        .with_disable_bulk_delete(true);
    if let Some(token) = &keys.session_token {
        builder = builder.with_token(token.expose());
    }
    let mut uses_tls = true;
    if let Some(endpoint) = &spec.endpoint {
        let url = parse_url(endpoint).filter(|url| matches!(url.scheme(), "http" | "https"));
        let url = url.ok_or_else(|| {
            create_invalid_error("the endpoint must be https://HOST[:PORT] or http://HOST[:PORT]")
        })?;
        uses_tls = url.scheme() == "https";
        builder = builder.with_endpoint(url.as_str().trim_end_matches('/'));
    }
    Ok(builder.with_http_connector(Connector(build_http_client(uses_tls)?)))
}

/// Unlike the default client, it sends requests only to the endpoint, and follows no redirect.
fn build_http_client(uses_tls: bool) -> Result<reqwest::Client> {
    pipevol_api::install_tls_provider();
    let builder = reqwest::Client::builder()
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .http1_only()
        .connect_timeout(CONNECT_TIMEOUT)
        .timeout(REQUEST_TIMEOUT);
    // A host may lack the certificates that an `http` endpoint does not need.
    let builder = if uses_tls { builder } else { builder.tls_certs_only([]) };
    builder.build().map_err(|error| create_invalid_error(pipevol_api::describe_root_cause(&error)))
}

#[derive(Debug)]
struct Connector(reqwest::Client);

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
}

fn create_invalid_error(cause: impl ToString) -> BackupError {
    BackupError::InvalidTarget(cause.to_string())
}
