//! The real agent against scripted managers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::response::IntoResponse;
use axum::routing::post;
use axum::{Json, Router};
use pipevol_api::*;
use pipevol_protocol::ClusterId;
use reqwest::StatusCode;
use tokio::net::TcpListener;

#[tokio::test]
async fn poll_for_assignments_does_not_wait_for_a_paused_standby() {
    let leader = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let paused_standby = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = [&leader, &paused_standby].map(|listener| listener.local_addr().unwrap());
    // The leader refuses the first poll, as it does during an outage of etcd.
    let has_lease = Arc::new(AtomicBool::new(false));
    let answer_poll = async move || match has_lease.swap(true, Ordering::Relaxed) {
        true => Json(Assignments::default()).into_response(),
        false => StatusCode::SERVICE_UNAVAILABLE.into_response(),
    };
    let router =
        Router::new().route("/v1/agent/assignments", post(answer_poll)).fallback(async || Json(()));
    tokio::spawn(axum::serve(leader, router).into_future());

    let identity = NodeIdentity { role: NodeRole::Controller, name: "node".into(), serial: 1 };
    let authority = ManagerCredentials::generate().authority;
    let issued = authority.issue_credential(&Subject::Node(identity).into(), None).unwrap();
    let node = NodeConfig::new("node", addresses[0]);
    let agent = NodeAgent::start_with_registration(
        &addresses.map(|address| format!("http://{address}")),
        &TlsCredential::from_pem(&issued.format_pem()).unwrap(),
        Registration::for_current_process(ClusterId(1), &node, "data".as_ref()),
    );
    let mut assignments = agent.as_ref().unwrap().subscribe_assignments();
    let received = tokio::time::timeout(ASSIGNMENTS_POLL_WAIT, assignments.changed()).await;
    received.expect("expected assignments before a poll of the standby times out").unwrap();
}
