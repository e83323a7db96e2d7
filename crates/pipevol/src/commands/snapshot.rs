//! `pipevol snapshot`.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context as _, Result};
use pipevol::units::format_size;
use pipevol_api::{
    Client, CreateGroupRequest, GroupMember, SnapshotInfo, validate_full_name, validate_name,
};

use super::volume::ExportArguments;
use super::{Context, snapshot_diff};
use crate::terminal::{Confirmation, Table, format_optional, format_time, show_progress};

/// Create, compare, export, revert to and delete snapshots
#[derive(clap::Subcommand)]
#[command(after_help = "\
Example, to copy a volume while it is in use:
  pipevol snapshot create db@nightly
  nbdcopy \"$(pipevol snapshot attach db@nightly)\" db.img
  pipevol snapshot detach db@nightly")]
pub enum Command {
    /// Create a crash-consistent snapshot without copying data; those of several volumes match one instant
    #[command(after_help = "\
Examples:
  pipevol snapshot create db@nightly
  pipevol snapshot create db-data@nightly db-log@nightly")]
    Create {
        #[arg(value_name = "VOLUME@SNAPSHOT", required = true)]
        names: Vec<SnapshotName>,
    },
    /// List the snapshots of a volume, and the space that deleting each would release
    #[command(after_help = "Example:\n  pipevol snapshot list db")]
    List { volume: String },
    /// List the ranges that were written or trimmed between two snapshots, without reading data
    #[command(after_help = "Example:\n  pipevol snapshot diff db@monday db@tuesday")]
    Diff(snapshot_diff::Arguments),
    /// Export a snapshot read-only and print its URI
    #[command(after_help = "Example:\n  pipevol snapshot attach db@nightly")]
    Attach {
        #[arg(value_name = "VOLUME@SNAPSHOT")]
        name: SnapshotName,
        #[command(flatten)]
        export: ExportArguments,
    },
    /// Close the export of a snapshot
    #[command(after_help = "Example:\n  pipevol snapshot detach db@nightly")]
    Detach {
        #[arg(value_name = "VOLUME@SNAPSHOT")]
        name: SnapshotName,
    },
    /// Return a detached volume to a snapshot; all snapshots are kept
    #[command(after_help = "\
Examples:
  pipevol volume detach db
  pipevol snapshot revert db@nightly")]
    Revert {
        #[arg(value_name = "VOLUME@SNAPSHOT")]
        name: SnapshotName,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Delete a snapshot and release its space
    #[command(after_help = "Example:\n  pipevol snapshot delete db@nightly --yes")]
    Delete {
        #[arg(value_name = "VOLUME@SNAPSHOT")]
        name: SnapshotName,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

#[derive(Clone)]
pub struct SnapshotName {
    pub volume: String,
    pub snapshot: String,
}

impl FromStr for SnapshotName {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (volume, snapshot) =
            text.split_once('@').context("expected VOLUME@SNAPSHOT, such as db@nightly")?;
        validate_full_name("volume", volume)?;
        validate_name("snapshot", snapshot)?;
        Ok(Self { volume: volume.into(), snapshot: snapshot.into() })
    }
}

impl fmt::Display for SnapshotName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{}", self.volume, self.snapshot)
    }
}

pub async fn run(command: Command, client: &Client, context: &Context) -> Result<()> {
    match command {
        Command::Create { names } if names.len() > 1 => {
            let text = Vec::from_iter(names.iter().map(ToString::to_string)).join(", ");
            let members = names
                .into_iter()
                .map(|SnapshotName { volume, snapshot }| GroupMember { volume, snapshot });
            let request = CreateGroupRequest { members: members.collect() };
            let creation = client.create_snapshot_group(&request);
            let snapshots = show_progress(format!("Creating snapshots {text}"), creation).await?;
            context.print_change(&snapshots, &format!("Created snapshots {text}"))
        }
        Command::Create { names } => {
            let name = &names[0];
            let creation = client.create_snapshot(&name.volume, &name.snapshot);
            let snapshot = show_progress(format!("Creating snapshot {name}"), creation).await?;
            context.print_change(&snapshot, &format!("Created snapshot {name}"))
        }
        Command::List { volume } => {
            let listing = client.list_snapshots(&volume);
            let snapshots = show_progress("Measuring the snapshots".into(), listing).await?;
            context.print_result(snapshots.as_slice(), print_snapshots)
        }
        Command::Diff(arguments) => snapshot_diff::run(arguments, client, context).await,
        Command::Attach { name, export } => {
            let request = export.prepare_request(&name.to_string())?;
            let attachment = client.attach_snapshot(&name.volume, &name.snapshot, &request);
            let attachment = show_progress(format!("Attaching {name}"), attachment).await?;
            export.report_attachment(&name.to_string(), attachment, context)
        }
        Command::Detach { name } => {
            let detachment = client.detach_snapshot(&name.volume, &name.snapshot);
            show_progress(format!("Detaching {name}"), detachment).await?;
            context.print_message(&format!("Detached snapshot {name}"))
        }
        Command::Revert { name, confirmation } => {
            if !confirmation.yes {
                let created_at = format_time(find_snapshot(client, &name).await?.created_at_ms);
                confirmation.confirm(&format!(
                    "Revert to {name}? The writes since {created_at} are lost, except those that \
                     a later snapshot holds."
                ))?;
            }
            let revert = client.revert_snapshot(&name.volume, &name.snapshot);
            show_progress(format!("Reverting to {name}"), revert).await?;
            context.print_message(&format!("Reverted to snapshot {name}"))
        }
        Command::Delete { name, confirmation } => {
            if !confirmation.yes {
                let created_at = format_time(find_snapshot(client, &name).await?.created_at_ms);
                confirmation.confirm(&format!(
                    "Delete snapshot {name}? The volume's contents as of {created_at} are lost."
                ))?;
            }
            let deletion = client.delete_snapshot(&name.volume, &name.snapshot);
            show_progress(format!("Deleting snapshot {name}"), deletion).await?;
            context.print_message(&format!("Deleted snapshot {name}"))
        }
    }
}

async fn find_snapshot(client: &Client, name: &SnapshotName) -> Result<SnapshotInfo> {
    let snapshots = client.list_snapshots(&name.volume).await?;
    snapshots.into_iter().find(|snapshot| snapshot.name == name.snapshot).with_context(|| {
        format!("snapshot {name} does not exist; see `pipevol snapshot list {}`", name.volume)
    })
}

fn print_snapshots(snapshots: &[SnapshotInfo]) {
    let mut table = Table::new(&["NAME", "CREATED", "SIZE", "USED", "URI"]);
    for snapshot in snapshots {
        table.add_row([
            snapshot.name.clone(),
            format_time(snapshot.created_at_ms),
            format_size(snapshot.size_bytes),
            format_optional(snapshot.used_bytes.map(format_size)),
            format_optional(snapshot.uri.as_ref()),
        ]);
    }
    table.print();
}
