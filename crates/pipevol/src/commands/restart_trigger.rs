//! Stops a daemon at a signal, or at a request to restart, and then replaces its process.

use std::pin::Pin;
use std::time::Duration;

use anyhow::Result;
use pipevol_api::{NodeAgent, RestartOrder, ShutdownTrigger};
use pipevol_node::ProcessReplacer;
use tokio::sync::watch;
use tokio::time::timeout;

use super::own_executable::{check_executable, read_inheritance, replace_process};
use super::restart_socket::{LocalRequest, RestartListener};
use crate::signals::listen_for_stop_signal;

/// The time in which the runtime delivers a signal that has already arrived.
const SIGNAL_DELIVERY_TIME: Duration = Duration::from_millis(1);

pub struct RestartTrigger {
    pub stop_signal: Pin<Box<dyn Future<Output = ()> + Send>>,
    pub requests: RestartRequests,
    is_restarting: bool,
}

impl RestartTrigger {
    /// Call this outside a Tokio runtime. `handover_format` is that of a daemon which passes on its clients.
    pub fn new(handover_format: Option<u32>) -> Result<Self> {
        let requests = RestartRequests {
            handover_format,
            inheritance: read_inheritance()?,
            listener: RestartListener::bind(),
            current: None,
            refusal: None,
        };
        Ok(Self {
            stop_signal: Box::pin(listen_for_stop_signal()?),
            requests,
            is_restarting: false,
        })
    }

    /// Call this once the daemon has stopped. It returns only if no restart is due, or if that fails.
    pub fn restart_if_ordered(self) -> Result<()> {
        let wait_for_signal = async { timeout(SIGNAL_DELIVERY_TIME, self.stop_signal).await };
        if !self.is_restarting || pipevol::block_on(wait_for_signal).is_ok() {
            return Ok(());
        }
        Err(replace_process(None))
    }
}

impl ShutdownTrigger for &mut RestartTrigger {
    async fn wait_for_shutdown(self, agent: watch::Receiver<Option<NodeAgent>>) {
        tokio::select! {
            () = &mut self.stop_signal => tracing::info!("received a stop signal; draining"),
            () = self.requests.wait_for_checked_request(agent) => {
                tracing::info!("received an order to restart; draining");
                self.is_restarting = true;
            }
        }
    }
}

enum RestartRequest {
    Order(RestartOrder),
    Local(LocalRequest),
}

/// The manager's orders, and the requests of this host's service manager.
pub struct RestartRequests {
    handover_format: Option<u32>,
    inheritance: Option<String>,
    listener: RestartListener,
    current: Option<RestartRequest>,
    /// It outlasts an agent, so that another leader's copy of a refused order restarts nothing.
    refusal: Option<(RestartOrder, String)>,
}

impl RestartRequests {
    /// Returns once there is a request that the installed executable can fulfil.
    async fn wait_for_checked_request(&mut self, mut agents: watch::Receiver<Option<NodeAgent>>) {
        loop {
            self.current = Some(tokio::select! {
                order = wait_for_order(&mut agents, &self.refusal) => RestartRequest::Order(order),
                request = self.listener.wait_for_request() => RestartRequest::Local(request),
            });
            let Err(error) = check_executable(self.handover_format).await else { return };
            self.refuse_request(format!("{error:#}"));
        }
    }
}

impl ProcessReplacer for RestartRequests {
    fn take_inheritance(&mut self) -> Option<String> {
        self.inheritance.take()
    }

    async fn wait_for_request(&mut self, agent: &NodeAgent) {
        self.wait_for_checked_request(agent.to_receiver()).await;
    }

    fn refuse_request(&mut self, cause: String) {
        tracing::warn!("refusing to restart, because {cause}");
        match self.current.take().expect("a request is pending") {
            RestartRequest::Order(order) => self.refusal = Some((order, cause)),
            RestartRequest::Local(request) => request.send_refusal(&cause),
        }
    }

    fn replace_process(&mut self, inheritance: &str) -> String {
        format!("{:#}", replace_process(Some(inheritance)))
    }
}

async fn wait_for_order(
    agents: &mut watch::Receiver<Option<NodeAgent>>,
    refusal: &Option<(RestartOrder, String)>,
) -> RestartOrder {
    loop {
        let agent = agents.borrow_and_update().clone();
        tokio::select! {
            Some(order) = async { follow_orders(agent?, refusal).await } => return order,
            Ok(()) = agents.changed() => {}
            else => std::future::pending().await,
        }
    }
}

async fn follow_orders(
    agent: NodeAgent,
    refusal: &Option<(RestartOrder, String)>,
) -> Option<RestartOrder> {
    let mut assignments = agent.subscribe_assignments();
    loop {
        assignments.changed().await.ok()?;
        let Some(order) = agent.get_assignments().restart else { continue };
        if refusal.as_ref().is_none_or(|(refused, _)| *refused != order) {
            return Some(order);
        }
        agent.update_report(|report| report.restart_refusal.clone_from(refusal));
    }
}
