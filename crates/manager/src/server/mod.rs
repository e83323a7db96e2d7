//! The HTTP API.

mod admin_routes;
mod agent_routes;
mod backup_routes;
mod commit_routes;
mod connections;
mod credential_routes;
mod fleet_page;
mod long_requests;
mod metrics;
mod openapi;
mod request;
mod scope;

use std::sync::Arc;
use std::time::Instant;

use axum::extract::State;
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::{from_fn_with_state, map_response_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use pipevol_api::{ApiError, ErrorCode, ManagerConfig, NodeAgent, STANDBYS_HEADER};
use tokio::sync::watch;

pub use self::connections::bind_listener;
pub use self::credential_routes::issue_node_certificate;
pub use self::long_requests::LongRequests;
use self::request::{ErrorResponse, Reply};
use crate::store::MetadataStore;
use crate::term::Term;

pub struct Server {
    pub config: ManagerConfig,
    pub store: Arc<MetadataStore>,
    pub current_term: watch::Receiver<Option<Arc<Term>>>,
    /// This manager's connection to the leader. It is replaced when the leader changes.
    pub agent: watch::Receiver<Option<NodeAgent>>,
    /// Each request holds a receiver until it has a response.
    pub open_requests: watch::Sender<()>,
    /// When a node's request was last refused because this manager does not lead.
    pub node_refused_at: watch::Sender<Option<Instant>>,
    pub long_requests: LongRequests,
}

impl Server {
    fn build_router(self) -> Router {
        let server = Arc::new(self);
        admin_routes::build_router()
            .layer(from_fn_with_state(server.clone(), scope::shorten_names))
            .merge(agent_routes::build_router())
            .merge(commit_routes::build_router())
            .layer(map_response_with_state(server.clone(), add_standbys_header))
            .merge(fleet_page::build_router())
            .route("/metrics", get(metrics::get_metrics))
            .route("/health/live", get(async || Json("live")))
            .route("/health/leader", get(check_leadership))
            .fallback(reject_unknown_route)
            .method_not_allowed_fallback(reject_unknown_route)
            .with_state(server)
    }

    fn get_term(&self) -> Result<Arc<Term>, ApiError> {
        let term = self.current_term.borrow().clone();
        term.filter(|term| term.get_progress().is_leading()).ok_or_else(|| {
            ErrorCode::Unavailable
                .with_message("this manager is a standby, or cannot reach the metadata store")
        })
    }
}

/// Lets nodes and clients discover the managers that their configs lack.
async fn add_standbys_header(State(server): State<Arc<Server>>, response: Response) -> Response {
    let term = server.get_term().ok().filter(|_| response.status() == StatusCode::OK);
    let header = term.map(|term| term.list_standby_addresses()).map(|addresses| {
        [(STANDBYS_HEADER, Vec::from_iter(addresses.iter().map(ToString::to_string)).join(","))]
    });
    (header, response).into_response()
}

async fn check_leadership(State(server): State<Arc<Server>>) -> Reply<&'static str> {
    server.get_term()?;
    Ok(Json("leader"))
}

async fn reject_unknown_route(method: Method, uri: Uri) -> ErrorResponse {
    let message = format!("{method} {:?} is not in the API; see /v1/openapi.json", uri.path());
    ErrorCode::NotFound.with_message(message).into()
}
