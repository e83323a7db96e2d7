//! `pipevol node evacuate`.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use pipevol_api::{Client, EvacuateRequest, VolumeInfo};
use pipevol_protocol::VolumeState;

use super::Context;
use crate::terminal::{Confirmation, Table, format_count, format_optional};

const START_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    node: String,
    /// The controller node that gets every export [default: the least loaded ones]
    #[arg(long, value_name = "NODE")]
    to: Option<String>,
    #[command(flatten)]
    confirmation: Confirmation,
}

pub async fn run(arguments: Arguments, client: &Client, context: &Context) -> Result<()> {
    let Arguments { node, to, confirmation } = arguments;
    client.get_node(&node).await?;
    let mut volumes = client.list_volumes().await?;
    volumes.retain(|volume| volume.controller == node && volume.uri.is_some());
    confirmation.confirm(&format!(
        "Move {} and any attached snapshots off {node}? Their clients are disconnected, and must use \
         the new URIs.",
        format_count(volumes.len(), "attached volume")
    ))?;
    client.evacuate_node(&node, &EvacuateRequest { to }).await?;
    let deadline = Instant::now() + START_TIMEOUT;
    for volume in &mut volumes {
        *volume = client.get_volume(&volume.name).await?;
        while !is_serving(volume) && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
            *volume = client.get_volume(&volume.name).await?;
        }
    }
    context.print_result(volumes.as_slice(), print_exports)?;
    if let Some(VolumeInfo { name, reason, .. }) = volumes.iter().find(|volume| !is_serving(volume))
    {
        let reason = reason.as_deref().unwrap_or("its export has not started");
        bail!("volume {name} has moved, but does not serve yet: {reason}");
    }
    Ok(())
}

fn is_serving(volume: &VolumeInfo) -> bool {
    volume.uri.is_some() && volume.state != VolumeState::Unavailable
}

fn print_exports(volumes: &[VolumeInfo]) {
    let mut table = Table::new(&["VOLUME", "CONTROLLER", "URI"]);
    for VolumeInfo { name, controller, uri, .. } in volumes {
        table.add_row([name, controller, &format_optional(uri.as_ref())]);
    }
    table.print();
}
