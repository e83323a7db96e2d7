//! Requests to stop.

use std::io::{IsTerminal, stderr};

use anyhow::{Context, Result};
use tokio::signal::unix::{SignalKind, signal};

/// Handles SIGINT, SIGTERM and a terminal's SIGHUP from now on. The future completes at the first.
/// Call this outside a Tokio runtime; any runtime can await the future.
pub fn listen_for_stop_signal() -> Result<impl Future<Output = ()> + Send + 'static> {
    let listen = |kind| pipevol::block_on(async { signal(kind) }).context("cannot handle signals");
    let mut interrupt = listen(SignalKind::interrupt())?;
    let mut terminate = listen(SignalKind::terminate())?;
    // A handler would override `nohup`, which also redirects stderr.
    let hangup = stderr().is_terminal().then(|| listen(SignalKind::hangup())).transpose()?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            Some(()) = async { hangup?.recv().await } => {}
        }
    })
}
