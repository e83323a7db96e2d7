//! Authentication, authorization and decoding of requests. A handler can reach the rules only
//! through [`Operator`], [`NodeReader`], [`NodeSender`], [`NodeCall`] or [`JoinCall`], which check the credential before any body
//! is read.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{FromRequest, FromRequestParts, MatchedPath, Path, Query, Request};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use pipevol_api::{
    ApiError, ErrorCode, JoinClaims, MAX_SERVER_WAIT, NodeIdentity, Principal, REQUEST_ID_HEADER,
    Role, Subject, TokenClaims,
};
use pipevol_protocol::Checksum;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::Server;
use super::connections::{Peer, Transport};
use super::scope::{Scope, is_project_route};
use crate::rules::Manager;
use crate::term::{Term, guard_call};

/// A client cannot resume a request that has no id, so such a request is held much longer.
const MAX_WAIT_WITHOUT_ID: Duration = Duration::from_secs(600);
const MAX_BODY_BYTES: usize = 16 << 20;
const MAX_REQUEST_ID_LENGTH: usize = 128;

pub type Reply<T> = Result<Json<T>, ErrorResponse>;

pub struct ErrorResponse(ApiError);

impl From<ApiError> for ErrorResponse {
    fn from(error: ApiError) -> Self {
        Self(error)
    }
}

impl IntoResponse for ErrorResponse {
    fn into_response(self) -> Response {
        let status = match self.0.code {
            ErrorCode::Pending => StatusCode::ACCEPTED,
            ErrorCode::InvalidArgument => StatusCode::BAD_REQUEST,
            ErrorCode::Unauthenticated => StatusCode::UNAUTHORIZED,
            ErrorCode::PermissionDenied => StatusCode::FORBIDDEN,
            ErrorCode::NotFound => StatusCode::NOT_FOUND,
            ErrorCode::AlreadyExists
            | ErrorCode::FailedPrecondition
            | ErrorCode::PlacementRefused
            | ErrorCode::QuotaExceeded
            | ErrorCode::NotRegistered => StatusCode::CONFLICT,
            ErrorCode::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            ErrorCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        };
        let challenge =
            (status == StatusCode::UNAUTHORIZED).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (status, challenge, Json(self.0)).into_response()
    }
}

/// The path parameters of a route. Those that the route lacks are empty.
#[derive(Clone, Default, Deserialize)]
#[serde(default)]
pub struct PathNames {
    pub volume: String,
    pub snapshot: String,
    pub node: String,
    pub target: String,
    pub schedule: String,
    pub image: String,
    pub project: String,
    pub token: String,
    /// Of a backup or a job.
    pub id: String,
}

/// A request that the admin credential, the read-only credential or a named token allows.
pub struct Operator {
    pub server: Arc<Server>,
    pub actor: String,
    pub request_id: Option<String>,
    /// Those of volumes, images and schedules are full names.
    pub names: PathNames,
    pub scope: Scope,
    pub token: Option<TokenClaims>,
}

impl Operator {
    pub async fn poll_rules<T>(
        &self,
        call: impl FnMut(&mut Manager, Instant) -> Result<T, ApiError>,
    ) -> Reply<T> {
        let call = guard_call(self.token.as_ref(), call);
        let max_wait =
            if self.request_id.is_some() { MAX_SERVER_WAIT } else { MAX_WAIT_WITHOUT_ID };
        Ok(Json(self.server.get_term()?.poll_rules(max_wait, call).await?))
    }

    /// A repeated request gets the same id, and so continues the same query.
    pub fn derive_query_id(&self) -> u64 {
        self.request_id.as_ref().map_or_else(rand::random, |id| Checksum::compute(id.as_bytes()).0)
    }
}

impl FromRequestParts<Arc<Server>> for Operator {
    type Rejection = ErrorResponse;

    async fn from_request_parts(
        parts: &mut Parts,
        server: &Arc<Server>,
    ) -> Result<Self, ErrorResponse> {
        let (principal, peer) = authenticate_request(parts, server)?;
        let (caller, role, token) = match principal {
            Principal::Admin => ("admin".into(), Role::Operator, None),
            Principal::ReadOnly => ("read-only".into(), Role::Reader, None),
            Principal::Token(claims) => {
                let role = server
                    .get_term()?
                    .update_rules(|rules, now| rules.check_token(now, &claims))??;
                let project = claims.project.as_deref().unwrap_or("*");
                (format!("token {project}:{}", claims.name), role, Some(claims))
            }
            Principal::NodePlugin(_) => {
                return Err(create_denial(
                    "a plugin's credential can only list the attachments of its node",
                ));
            }
            Principal::Node(_) | Principal::JoiningNode(_) => {
                return Err(create_denial("a node's credential cannot administer the cluster"));
            }
        };
        let scope = Scope { project: token.as_ref().and_then(|claims| claims.project.clone()) };
        let route = parts.extensions.get::<MatchedPath>().map_or("", MatchedPath::as_str);
        if scope.project.is_some() && !is_project_route(&parts.method, route) {
            return Err(create_denial(
                "a project's token cannot administer or inspect the cluster",
            ));
        }
        if role == Role::Reader && parts.method != Method::GET {
            return Err(create_denial("the read-only credential allows only GET requests"));
        }
        let request_id = parts.headers.get(REQUEST_ID_HEADER).map(|value| {
            let text = value
                .to_str()
                .ok()
                .filter(|text| (1..=MAX_REQUEST_ID_LENGTH).contains(&text.len()));
            text.map(String::from).ok_or_else(|| {
                create_invalid_error(format!(
                    "{REQUEST_ID_HEADER} must have 1 to {MAX_REQUEST_ID_LENGTH} ASCII characters"
                ))
            })
        });
        // Two projects may use the same id, and a header's value has no line feed.
        let request_id = request_id
            .transpose()?
            .map(|id| scope.project.iter().fold(id, |id, project| format!("{project}\n{id}")));
        let Path::<PathNames>(mut names) =
            Path::from_request_parts(parts, server).await.map_err(create_invalid_error)?;
        for name in
            [&mut names.image, &mut names.schedule].into_iter().filter(|name| !name.is_empty())
        {
            scope.qualify_name(name)?;
        }
        if !names.volume.is_empty() {
            server
                .get_term()?
                .update_rules(|rules, _| scope.resolve_volume(rules, &mut names.volume))??;
        }
        let actor = format!("{caller} from {}", peer.address.ip());
        Ok(Self { server: server.clone(), actor, request_id, names, scope, token })
    }
}

/// A request about the node in its path, from an operator or from that node's plugin.
pub struct NodeReader {
    pub term: Arc<Term>,
    pub node: String,
}

impl FromRequestParts<Arc<Server>> for NodeReader {
    type Rejection = ErrorResponse;

    async fn from_request_parts(
        parts: &mut Parts,
        server: &Arc<Server>,
    ) -> Result<Self, ErrorResponse> {
        let (principal, _) = authenticate_request(parts, server)?;
        let Path(PathNames { node, .. }) =
            Path::from_request_parts(parts, server).await.map_err(create_invalid_error)?;
        match principal {
            Principal::NodePlugin(identity) if identity.name == node => {
                server.get_term()?.call_rules(|rules, _| rules.check_credential(&identity)).await?
            }
            _ => drop(Operator::from_request_parts(parts, server).await?),
        }
        Ok(Self { term: server.get_term()?, node })
    }
}

/// The sender of a request with a node's credential, to the leader or a standby.
pub struct NodeSender {
    pub peer: Arc<Peer>,
    pub identity: NodeIdentity,
}

impl FromRequestParts<Arc<Server>> for NodeSender {
    type Rejection = ErrorResponse;

    async fn from_request_parts(
        parts: &mut Parts,
        server: &Arc<Server>,
    ) -> Result<Self, ErrorResponse> {
        match authenticate_request(parts, server)? {
            (Principal::Node(identity), peer) => Ok(Self { peer, identity }),
            _ => Err(create_denial("this request needs a node's credential")),
        }
    }
}

/// A request with a node's credential, to the leader.
pub struct NodeCall {
    pub server: Arc<Server>,
    pub peer: Arc<Peer>,
    pub term: Arc<Term>,
    pub identity: NodeIdentity,
}

impl FromRequestParts<Arc<Server>> for NodeCall {
    type Rejection = ErrorResponse;

    async fn from_request_parts(
        parts: &mut Parts,
        server: &Arc<Server>,
    ) -> Result<Self, ErrorResponse> {
        let NodeSender { peer, identity } = NodeSender::from_request_parts(parts, server).await?;
        let term = server.get_term().inspect_err(|_| {
            server.node_refused_at.send_replace(Some(std::time::Instant::now()));
        })?;
        Ok(Self { server: server.clone(), peer, term, identity })
    }
}

/// A request with a join token.
pub struct JoinCall {
    pub server: Arc<Server>,
    pub actor: String,
    pub claims: JoinClaims,
}

impl FromRequestParts<Arc<Server>> for JoinCall {
    type Rejection = ErrorResponse;

    async fn from_request_parts(
        parts: &mut Parts,
        server: &Arc<Server>,
    ) -> Result<Self, ErrorResponse> {
        let (Principal::JoiningNode(claims), peer) = authenticate_request(parts, server)? else {
            return Err(create_denial("this request needs a join token"));
        };
        let actor = format!("join token from {}", peer.address.ip());
        Ok(Self { server: server.clone(), actor, claims })
    }
}

#[derive(Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NoInput {}

/// The query string of a GET request, or the JSON body of any other. An empty body means `{}`.
/// The other of the two must have no parameter.
pub struct Input<T>(pub T);

impl<T: DeserializeOwned> FromRequest<Arc<Server>> for Input<T> {
    type Rejection = ErrorResponse;

    async fn from_request(request: Request, _: &Arc<Server>) -> Result<Self, ErrorResponse> {
        let (is_get, uri) = (request.method() == Method::GET, request.uri().clone());
        let body = axum::body::to_bytes(request.into_body(), MAX_BODY_BYTES).await;
        let body = body.map_err(|error| {
            create_invalid_error(format!("{error}; a body may have {MAX_BODY_BYTES} bytes"))
        })?;
        let text = if body.is_empty() { b"{}" } else { &body[..] };
        if is_get {
            serde_json::from_slice::<NoInput>(text).map_err(create_invalid_error)?;
            return Ok(Self(Query::try_from_uri(&uri).map_err(create_invalid_error)?.0));
        }
        let Query(NoInput {}) = Query::try_from_uri(&uri).map_err(create_invalid_error)?;
        serde_json::from_slice(text).map(Self).map_err(create_invalid_error)
    }
}

pub fn authenticate_bearer(headers: &HeaderMap, server: &Server) -> Option<Principal> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme
        .eq_ignore_ascii_case("bearer")
        .then(|| server.config.credentials.authenticate_token(token))?
}

fn authenticate_request(
    parts: &Parts,
    server: &Server,
) -> Result<(Principal, Arc<Peer>), ApiError> {
    let bearer = authenticate_bearer(&parts.headers, server);
    let peer = parts.extensions.get::<Arc<Peer>>().expect("each connection adds its peer");
    let principal = select_principal(&peer.transport, bearer).ok_or_else(|| {
        ErrorCode::Unauthenticated.with_message(
            "the request has no valid credential for this cluster; check `token` in the config \
             file, or send `Authorization: Bearer TOKEN`, with an operator certificate over TLS; \
             a join token may have expired",
        )
    })?;
    peer.is_authenticated.store(true, Ordering::Relaxed);
    Ok((principal, peer.clone()))
}

/// Over TLS, only a join token or a named token is valid without a matching client certificate.
fn select_principal(transport: &Transport, bearer: Option<Principal>) -> Option<Principal> {
    let Transport::Tls(claims) = transport else { return bearer };
    match (claims.as_ref().map(|claims| &claims.subject), &bearer) {
        (Some(Subject::Node(identity)), _) => Some(Principal::Node(identity.clone())),
        (Some(Subject::NodePlugin(identity)), _) => Some(Principal::NodePlugin(identity.clone())),
        (Some(Subject::Operator), Some(Principal::Admin | Principal::ReadOnly))
        | (None | Some(Subject::Operator), Some(Principal::Token(_)))
        | (None, Some(Principal::JoiningNode(_))) => bearer,
        _ => None,
    }
}

fn create_denial(message: &str) -> ErrorResponse {
    ErrorCode::PermissionDenied.with_message(message).into()
}

fn create_invalid_error(cause: impl std::fmt::Display) -> ErrorResponse {
    ErrorCode::InvalidArgument.with_message(format!("invalid request: {cause}")).into()
}
