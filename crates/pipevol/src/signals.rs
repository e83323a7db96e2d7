//! Requests to stop.

use anyhow::{Context, Result};
use tokio::signal::unix::{SignalKind, signal};

/// Handles SIGINT, SIGTERM and SIGHUP from now on. The future completes at the first of them.
/// Call this outside a Tokio runtime; any runtime can await the future.
pub fn listen_for_stop_signal() -> Result<impl Future<Output = ()> + Send + 'static> {
    let listen = |kind| pipevol::block_on(async { signal(kind) }).context("cannot handle signals");
    let mut interrupt = listen(SignalKind::interrupt())?;
    let mut terminate = listen(SignalKind::terminate())?;
    let mut hangup = listen(SignalKind::hangup())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
    })
}
