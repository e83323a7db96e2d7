//! The HTTP API.

mod admin_routes;
mod agent_routes;
mod connections;
mod credential_routes;
mod metrics;
mod openapi;
mod request;

use std::sync::Arc;

use axum::extract::State;
use axum::http::{Method, Uri};
use axum::routing::get;
use axum::{Json, Router};
use pipevol_api::{ApiError, ErrorCode, ManagerConfig};
use tokio::sync::watch;

pub use self::connections::bind_listener;
pub use self::credential_routes::issue_node_certificate;
use self::request::{ErrorResponse, Reply};
use crate::store::MetadataStore;
use crate::term::Term;

pub struct Server {
    pub config: ManagerConfig,
    pub store: Arc<MetadataStore>,
    pub current_term: watch::Receiver<Option<Arc<Term>>>,
}

impl Server {
    fn build_router(self) -> Router {
        admin_routes::build_router()
            .merge(agent_routes::build_router())
            .route("/metrics", get(metrics::get_metrics))
            .route("/health/live", get(async || Json("live")))
            .route("/health/leader", get(check_leadership))
            .fallback(reject_unknown_route)
            .method_not_allowed_fallback(reject_unknown_route)
            .with_state(Arc::new(self))
    }

    fn get_term(&self) -> Result<Arc<Term>, ApiError> {
        let term = self.current_term.borrow().clone();
        term.filter(|term| term.get_progress().is_leading()).ok_or_else(|| {
            ErrorCode::Unavailable
                .with_message("this manager is a standby, or cannot reach the metadata store")
        })
    }
}

async fn check_leadership(State(server): State<Arc<Server>>) -> Reply<&'static str> {
    server.get_term()?;
    Ok(Json("leader"))
}

async fn reject_unknown_route(method: Method, uri: Uri) -> ErrorResponse {
    let message = format!("{method} {:?} is not in the API; see /v1/openapi.json", uri.path());
    ErrorCode::NotFound.with_message(message).into()
}
