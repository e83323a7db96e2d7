//! Puts a daemon's latency by stage into its reports to the manager.

use std::convert::Infallible;

use pipevol_api::NodeAgent;
use pipevol_io::{StageRegistry, StageWindow};
use tokio::task::JoinSet;

use crate::ticks::sleep_until_tick;

/// Reports until the result is dropped. `observe_window` runs after each interval.
pub fn start_stage_reporter(
    registry: &StageRegistry,
    agent: &NodeAgent,
    mut observe_window: impl FnMut(&StageWindow) + Send + 'static,
) -> JoinSet<Infallible> {
    let (registry, agent, mut window) = (registry.clone(), agent.clone(), StageWindow::default());
    JoinSet::from_iter([async move {
        loop {
            sleep_until_tick(StageWindow::INTERVAL).await;
            window.collect_interval(&registry);
            observe_window(&window);
            let stages = window.build_reports();
            agent.update_report_lazily(|report| report.stages = stages);
        }
    }])
}
