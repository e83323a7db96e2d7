//! What ends a daemon.

use tokio::sync::watch;

use crate::NodeAgent;

/// Any future is a trigger. The command's own trigger also follows the manager's orders to restart.
pub trait ShutdownTrigger {
    /// `agent` changes only on a manager, which has one for each leader.
    fn wait_for_shutdown(
        self,
        agent: watch::Receiver<Option<NodeAgent>>,
    ) -> impl Future<Output = ()>;
}

impl<F: Future> ShutdownTrigger for F {
    async fn wait_for_shutdown(self, _: watch::Receiver<Option<NodeAgent>>) {
        self.await;
    }
}

impl NodeAgent {
    /// The argument of [`ShutdownTrigger::wait_for_shutdown`] for a node that has only this agent.
    pub fn to_receiver(&self) -> watch::Receiver<Option<Self>> {
        watch::channel(Some(self.clone())).1
    }
}
