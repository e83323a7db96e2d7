//! `pipevol disk`.

use std::path::PathBuf;

use anyhow::{Context as _, Result, ensure};
use pipevol::units::format_size;
use pipevol_api::{Client, DiskInfo, DiskPath, get_variant_name};

use super::Context;
use super::drain::wait_for_drain;
use crate::terminal::{Confirmation, Table, format_count, quote_argument};

/// List, add, drain and remove the disks of running replica nodes
#[derive(clap::Subcommand)]
#[command(after_help = "\
Example, to replace a disk:
  pipevol disk add replica-1 /mnt/b/pipevol
  pipevol disk drain replica-1 /mnt/a/pipevol
  pipevol disk remove replica-1 /mnt/a/pipevol")]
pub enum Command {
    /// List the disks and their states
    #[command(after_help = "Example:\n  pipevol disk list --json")]
    List,
    /// Put a directory into service as a disk, or end a disk's drain
    #[command(after_help = "Example:\n  pipevol disk add replica-1 /mnt/b/pipevol")]
    Add(DiskArguments),
    /// Move every replica off a disk; each new replica is healthy before the old one is dropped
    #[command(after_help = "Example:\n  pipevol disk drain replica-1 /mnt/a/pipevol")]
    Drain {
        #[command(flatten)]
        disk: DiskArguments,
        /// Return once the drain has started
        #[arg(long)]
        no_wait: bool,
    },
    /// Declare a disk's replicas lost, and close it; its files are not deleted
    #[command(after_help = "Example:\n  pipevol disk remove replica-1 /mnt/a/pipevol")]
    Remove {
        #[command(flatten)]
        disk: DiskArguments,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

#[derive(clap::Args)]
pub struct DiskArguments {
    node: String,
    /// The absolute path of the disk's data directory on the node, or the id of a listed disk
    path: PathBuf,
}

impl DiskArguments {
    fn build_request(&self) -> DiskPath {
        DiskPath { path: self.path.clone() }
    }
}

impl std::fmt::Display for DiskArguments {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} on {}", self.path.display(), self.node)
    }
}

pub async fn run(command: Command, client: &Client, context: &Context) -> Result<()> {
    match command {
        Command::List => {
            let disks =
                Vec::from_iter(client.list_nodes().await?.into_iter().flat_map(|node| node.disks));
            context.print_result(disks.as_slice(), print_disks)
        }
        Command::Add(disk) => {
            let info = client.add_disk(&disk.node, &disk.build_request()).await?;
            context.print_change(&info, &format!("Added {disk}"))
        }
        Command::Drain { disk, no_wait } => {
            let request = disk.build_request();
            let progress = client.drain_disk(&disk.node, &request).await?;
            if no_wait {
                return context.print_change(&progress, &format!("Draining {disk}"));
            }
            let cancel_command =
                format!("pipevol disk add {} {}", disk.node, quote_argument(disk.path.display()));
            let get_progress = async || client.get_disk_drain_progress(&disk.node, &request).await;
            wait_for_drain(&disk.to_string(), &cancel_command, get_progress, context).await
        }
        Command::Remove { disk, confirmation } => {
            let mut disks = client.get_node(&disk.node).await?.disks;
            disks.retain(|info| {
                [&info.path, &PathBuf::from(info.id.to_string())].contains(&&disk.path)
            });
            ensure!(
                disks.len() <= 1,
                "{} disks are listed at {disk}; in place of the path, pass the id that `pipevol status` prints",
                disks.len()
            );
            let info = disks
                .first()
                .with_context(|| format!("there is no disk at {disk}; see `pipevol disk list`"))?;
            let replicas = format_count(info.replica_count, "replica");
            confirmation
                .confirm(&format!("Remove {disk}? The cluster loses the {replicas} on it."))?;
            client.remove_disk(&disk.node, &disk.build_request()).await?;
            context.print_message(&format!("Removed {disk}"))
        }
    }
}

pub fn print_disks(disks: &[DiskInfo]) {
    let mut table = Table::new(&[
        "NODE",
        "DISK",
        "STATE",
        "CAPACITY",
        "FREE",
        "RESERVED",
        "PROVISIONED",
        "REPLICAS",
        "ORPHANS",
    ]);
    for disk in disks {
        table.add_row([
            disk.node.clone(),
            disk.path.display().to_string(),
            get_variant_name(&disk.state),
            format_size(disk.capacity_bytes),
            format_size(disk.available_bytes),
            format_size(disk.reserved_bytes),
            format_size(disk.provisioned_bytes),
            disk.replica_count.to_string(),
            disk.orphans.len().to_string(),
        ]);
    }
    table.print();
}
