//! Puts a daemon's latency by stage into its reports to the manager.

use std::convert::Infallible;

use pipevol_api::NodeAgent;
use pipevol_io::{StageRegistry, StageWindow};
use tokio::task::JoinSet;

/// Reports until the result is dropped.
pub fn start_stage_reporter(registry: &StageRegistry, agent: &NodeAgent) -> JoinSet<Infallible> {
    JoinSet::from_iter([report_stages(registry.clone(), agent.clone())])
}

async fn report_stages(registry: StageRegistry, agent: NodeAgent) -> Infallible {
    let mut window = StageWindow::default();
    loop {
        tokio::time::sleep(StageWindow::INTERVAL).await;
        window.collect_interval(&registry);
        let stages = window.build_reports();
        agent.update_report_lazily(|report| report.stages = stages);
    }
}
