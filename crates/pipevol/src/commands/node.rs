//! `pipevol node`.

use anyhow::{Result, ensure};
use pipevol::units::format_size;
use pipevol_api::{Client, ErrorCode, NodeInfo, StopCheck, get_variant_name};
use pipevol_protocol::ReplicaState;

use super::Context;
use super::disk::print_disks;
use super::drain::wait_for_drain;
use super::value_parsers::parse_milliseconds;
use crate::terminal::{Confirmation, Table, format_count, format_optional, format_time};

/// Add, list, drain and remove nodes
#[derive(clap::Subcommand)]
#[command(after_help = "\
Example, to retire a server:
  pipevol node drain replica-4
  pipevol node remove replica-4")]
pub enum Command {
    /// Write the config and the credential of a new node on this host
    #[command(after_help = "\
Examples:
  pipevol node join https://host-1:7400 --token TOKEN --role controller --host host-2
  pipevol node join https://host-1:7400 --token TOKEN --role replica --host host-2 --disks /a,/b")]
    Join(Box<super::setup::JoinArguments>),
    #[command(flatten)]
    Admin(AdminCommand),
}

#[derive(clap::Subcommand)]
pub enum AdminCommand {
    /// List the nodes
    #[command(after_help = "Example:\n  pipevol node list --json")]
    List,
    /// Show a node and its disks
    #[command(after_help = "Example:\n  pipevol node show replica-1")]
    Show { node: String },
    /// Place nothing new on a node
    #[command(after_help = "Example:\n  pipevol node cordon replica-4")]
    Cordon { node: String },
    /// Allow placement on a node again, and end its drain or maintenance
    #[command(after_help = "Example:\n  pipevol node uncordon replica-4")]
    Uncordon { node: String },
    /// Check that nodes can stop together; exits 0 only if every volume keeps enough copies
    #[command(after_help = "\
A volume must keep two copies, or all that it has, and its --min-replicas.

Example:
  pipevol node check-stop replica-4 replica-5 && echo safe")]
    CheckStop {
        #[arg(required = true, value_name = "NODE")]
        nodes: Vec<String>,
    },
    /// Restart a node from the executable that is now at its path
    #[command(after_help = "\
Example:
  pipevol node check-stop replica-4
  pipevol node restart replica-4")]
    Restart {
        node: String,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Let a node be down for a time without its replicas being copied elsewhere
    #[command(after_help = "\
Example, around a reboot:
  pipevol node maintenance replica-4 --duration 1h
  pipevol node uncordon replica-4")]
    Maintenance {
        node: String,
        /// The time after which the maintenance ends by itself
        #[arg(long = "duration", value_name = "DURATION", default_value = "30m", value_parser = parse_milliseconds)]
        duration_ms: u64,
    },
    /// Move everything off a node; each new replica is healthy before the old one is dropped
    #[command(after_help = "Example:\n  pipevol node drain replica-4")]
    Drain {
        node: String,
        /// Return once the drain has started
        #[arg(long)]
        no_wait: bool,
    },
    /// Move every export off a controller node, running or not; its clients are disconnected
    #[command(after_help = "\
Examples:
  pipevol node evacuate controller-1
  pipevol node evacuate controller-1 --to controller-2 --yes")]
    Evacuate(super::evacuate::Arguments),
    /// Declare a node and its replicas lost, and revoke its credential
    #[command(after_help = "\
Examples:
  pipevol node drain replica-4
  pipevol node remove replica-4")]
    Remove {
        node: String,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Declare that no earlier host or copy of these controller nodes still runs
    #[command(after_help = "\
A takeover normally fences the earlier host. Run this only if a command asks for it.

Examples:
  pipevol node confirm-host controller-1")]
    ConfirmHost {
        #[arg(required = true, value_name = "NODE")]
        nodes: Vec<String>,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Write the config of a controller node's CSI plugin, which can only list that node's attachments
    #[command(after_help = "Example:\n  pipevol node plugin-config controller-1 --output csi.toml")]
    PluginConfig {
        node: String,
        /// The new file, which holds a credential
        #[arg(long, value_name = "FILE")]
        output: std::path::PathBuf,
    },
    /// Delete the replicas on a node that the metadata does not list
    #[command(after_help = "\
Examples:
  pipevol node show replica-4
  pipevol node delete-orphans replica-4")]
    DeleteOrphans {
        node: String,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

pub async fn run(command: AdminCommand, client: &Client, context: &Context) -> Result<()> {
    match command {
        AdminCommand::List => {
            context.print_result(client.list_nodes().await?.as_slice(), print_nodes)
        }
        AdminCommand::Show { node } => {
            context.print_result(&client.get_node(&node).await?, print_node)
        }
        AdminCommand::PluginConfig { node, output } => {
            super::csi::write_plugin_config(&node, &output, client, context).await
        }
        AdminCommand::Cordon { node } => {
            context.print_change(&client.cordon_node(&node).await?, &format!("Cordoned {node}"))
        }
        AdminCommand::Uncordon { node } => {
            context.print_change(&client.uncordon_node(&node).await?, &format!("Uncordoned {node}"))
        }
        AdminCommand::Restart { node, confirmation } => {
            super::restart::restart_node(&node, &confirmation, client, context).await
        }
        AdminCommand::CheckStop { nodes } => check_stop(&nodes, client, context).await,
        AdminCommand::Maintenance { node, duration_ms } => {
            let info = client.start_maintenance(&node, duration_ms).await?;
            warn_of_dependent_volumes(&node, client).await?;
            let end_time = format_optional(info.maintenance_ends_at_ms.map(format_time));
            context.print_change(&info, &format!("{node} is in maintenance until {end_time}"))
        }
        AdminCommand::Drain { node, no_wait: true } => {
            context.print_change(&client.drain_node(&node).await?, &format!("Draining {node}"))
        }
        AdminCommand::Drain { node, no_wait: false } => {
            client.drain_node(&node).await?;
            let get_progress = async || client.get_drain_progress(&node).await;
            wait_for_drain(&node, &format!("pipevol node uncordon {node}"), get_progress, context)
                .await
        }
        AdminCommand::Evacuate(arguments) => super::evacuate::run(arguments, client, context).await,
        AdminCommand::Remove { node, confirmation } => {
            let effect = match client.get_node(&node).await {
                Ok(NodeInfo { role, volume_count, .. }) => format!(
                    "the cluster loses the {} on it",
                    format_count(volume_count, &format!("volume {role}"))
                ),
                // A recovery can wait for a controller node that the metadata lacks.
                Err(error)
                    if error.code == ErrorCode::NotFound
                        && client.get_status().await?.recovering_volume_count > 0 =>
                {
                    "a recovery no longer waits for it; the metadata does not list it".into()
                }
                Err(error) => return Err(error.into()),
            };
            confirmation
                .confirm(&format!("Remove {node}? Its credential is revoked, and {effect}."))?;
            client.remove_node(&node).await?;
            context.print_message(&format!("Removed {node}"))
        }
        AdminCommand::ConfirmHost { nodes, confirmation } => {
            let names = nodes.join(", ");
            confirmation.confirm(&format!(
                "Has every earlier host and every other copy of {names} stopped for good? If one still \
                 runs, its clients can read old data, and their writes can be lost."
))?;
            for node in &nodes {
                client.confirm_host(node).await?;
            }
            context.print_message(&format!("Confirmed the host of {names}"))
        }
        AdminCommand::DeleteOrphans { node, confirmation } => {
            let disks = client.get_node(&node).await?.disks;
            let orphan_count = disks.iter().map(|disk| disk.orphans.len()).sum();
            let orphans = format_count(orphan_count, "orphaned replica");
            confirmation.confirm(&format!(
                "Delete {orphans} on {node}? If the metadata was ever lost or restored, they may hold \
                 writes that no other replica has."
            ))?;
            client.delete_orphans(&node).await?;
            context.print_message(&format!("Ordered the deletion of {orphans} on {node}"))
        }
    }
}

async fn check_stop(nodes: &[String], client: &Client, context: &Context) -> Result<()> {
    let (check, names) = (client.check_stop(nodes).await?, nodes.join(", "));
    for volume in &check.interrupted_volumes {
        eprintln!("warning: volume {volume} will be unavailable while its controller is down");
    }
    context.print_result(&check, |StopCheck { obstacles, .. }| {
        if obstacles.is_empty() {
            return println!("{names} can stop");
        }
        let mut table = Table::new(&["VOLUME", "REASON"]);
        obstacles.iter().for_each(|item| table.add_row([&item.volume, &item.reason]));
        table.print();
    })?;
    ensure!(
        check.obstacles.is_empty(),
        "{names} cannot stop now, because of {}; the first is {}: {}",
        format_count(check.obstacles.len(), "volume"),
        check.obstacles[0].volume,
        check.obstacles[0].reason
    );
    Ok(())
}

async fn warn_of_dependent_volumes(node: &str, client: &Client) -> Result<()> {
    for volume in client.list_all_volumes().await? {
        let members =
            volume.replicas.iter().filter(|replica| replica.state == ReplicaState::Healthy);
        let (local, remote): (Vec<_>, Vec<_>) = members.partition(|replica| replica.node == node);
        let is_attached = volume.controller == node && volume.uri.is_some();
        if is_attached || (!local.is_empty() && remote.len() < volume.min_replica_count.into()) {
            eprintln!("warning: volume {} will be unavailable while {node} is down", volume.name);
        }
    }
    Ok(())
}

fn print_nodes(nodes: &[NodeInfo]) {
    let mut table = Table::new(&[
        "NAME", "ROLE", "STATE", "ADDRESS", "PID", "RACK", "VOLUMES", "FREE", "VERSION",
    ]);
    for node in nodes {
        let available_bytes = node.disks.iter().map(|disk| disk.available_bytes).sum();
        table.add_row([
            node.name.clone(),
            node.role.to_string(),
            get_variant_name(&node.state),
            node.address.to_string(),
            node.pid.to_string(),
            format_optional(node.rack.as_ref()),
            node.volume_count.to_string(),
            format_optional((!node.disks.is_empty()).then(|| format_size(available_bytes))),
            format_optional(node.version.as_ref()),
        ]);
    }
    table.print();
}

fn print_node(node: &NodeInfo) {
    Table::from_fields([
        ("Name", node.name.clone()),
        ("Role", node.role.to_string()),
        ("State", get_variant_name(&node.state)),
        ("Address", node.address.to_string()),
        ("Pid", node.pid.to_string()),
        ("Host", node.host.clone()),
        ("Rack", format_optional(node.rack.as_ref())),
        ("Data directory", node.data_dir.display().to_string()),
        ("Version", format_optional(node.version.as_ref())),
        ("Certificate expiry", format_optional(node.certificate_expires_at_ms.map(format_time))),
        ("Volumes", node.volume_count.to_string()),
    ])
    .print();
    if !node.disks.is_empty() {
        println!();
        print_disks(&node.disks);
    }
}
