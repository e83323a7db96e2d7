//! Stops a daemon at a signal, or at the manager's order to restart, and then replaces its process.

use std::env::args_os;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::pin::Pin;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pipevol_api::{NodeAgent, RestartOrder, ShutdownTrigger};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::signals::listen_for_stop_signal;

const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// The time in which the runtime delivers a signal that has already arrived.
const SIGNAL_DELIVERY_TIME: Duration = Duration::from_millis(1);

pub struct RestartTrigger {
    stop_signal: Pin<Box<dyn Future<Output = ()> + Send>>,
    is_restarting: bool,
}

impl RestartTrigger {
    /// Call this outside a Tokio runtime.
    pub fn new() -> Result<Self> {
        Ok(Self { stop_signal: Box::pin(listen_for_stop_signal()?), is_restarting: false })
    }

    /// Call this once the daemon has stopped. It returns only if no restart is due, or if that fails.
    /// The process keeps its id, so a service manager notices nothing.
    pub fn restart_if_ordered(self) -> Result<()> {
        let wait_for_signal = async { timeout(SIGNAL_DELIVERY_TIME, self.stop_signal).await };
        if !self.is_restarting || pipevol::block_on(wait_for_signal).is_ok() {
            return Ok(());
        }
        let error = build_own_command().exec();
        Err(error).with_context(|| format!("cannot run {}", get_executable().display()))
    }
}

impl ShutdownTrigger for &mut RestartTrigger {
    async fn wait_for_shutdown(self, agent: watch::Receiver<Option<NodeAgent>>) {
        tokio::select! {
            () = &mut self.stop_signal => tracing::info!("received a stop signal; draining"),
            () = wait_for_order(agent) => {
                tracing::info!("received an order to restart; draining");
                self.is_restarting = true;
            }
        }
    }
}

/// Returns once there is an order that the installed executable can fulfil.
async fn wait_for_order(mut agents: watch::Receiver<Option<NodeAgent>>) {
    let mut refusal = None;
    loop {
        let agent = agents.borrow_and_update().clone();
        tokio::select! {
            Some(()) = async { follow_orders(agent?, &mut refusal).await } => return,
            Ok(()) = agents.changed() => {}
            else => std::future::pending().await,
        }
    }
}

/// `refusal` outlasts an agent, so that another leader's copy of a refused order restarts nothing.
async fn follow_orders(
    agent: NodeAgent,
    refusal: &mut Option<(RestartOrder, String)>,
) -> Option<()> {
    let mut assignments = agent.subscribe_assignments();
    loop {
        assignments.changed().await.ok()?;
        let Some(order) = agent.get_assignments().restart else { continue };
        if refusal.as_ref().is_none_or(|(refused, _)| *refused != order) {
            let Err(error) = check_executable().await else { return Some(()) };
            tracing::warn!("refusing to restart, because {error:#}");
            *refusal = Some((order, format!("{error:#}")));
        }
        agent.update_report(|report| report.restart_refusal.clone_from(refusal));
    }
}

async fn check_executable() -> Result<()> {
    let executable = get_executable().display();
    let mut command = tokio::process::Command::from(build_own_command());
    command.arg("--check").stdin(Stdio::null()).kill_on_drop(true);
    let output = timeout(CHECK_TIMEOUT, command.output())
        .await
        .with_context(|| format!("{executable} did not finish its check within {CHECK_TIMEOUT:?}"))?
        .with_context(|| format!("{executable} does not start"))?;
    ensure!(
        output.status.success(),
        "{executable} fails its check ({}): {}",
        output.status,
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}

/// The path that started this process. Unlike `/proc/self/exe`, it follows a replaced file or symbolic link.
fn get_executable() -> &'static Path {
    OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()).as_ref()
}

fn build_own_command() -> std::process::Command {
    // The path can be relative, and must then not be searched in `PATH`.
    let executable = get_executable();
    let path = std::path::absolute(executable).unwrap_or_else(|_| executable.into());
    let mut command = std::process::Command::new(path);
    command.args(args_os().skip(1));
    command
}
