//! `pipevol volume`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pipevol::units::{format_size, parse_duration, parse_size};
use pipevol_api::{
    AcceptLossRequest, AttachRequest, Attachment, Client, CreateVolumeRequest,
    DEFAULT_REPLICA_COUNT, FailureDomain, Frontend, UpdateVolumeRequest,
};
use pipevol_protocol::VolumeState;

use super::Context;
use super::snapshot::SnapshotName;
use super::tls_directory::{prepare_tls_directory, save_credential};
use super::value_parsers::{
    build_frontend_parser, build_variant_parser, parse_label, parse_milliseconds, resolve_address,
};
use super::volume_report::{
    describe_state, get_rebuild_percent, print_statistics, print_volume, print_volumes,
};
use crate::terminal::{
    Confirmation, format_count, report_progress, show_bar, show_progress, start_spinner,
};

const WAIT_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Create, export, inspect and delete volumes
#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  pipevol volume create db --size 50G
  qemu-io -f raw -c 'write 0 4k' \"$(pipevol volume attach db)\"
  pipevol volume show db")]
pub enum Command {
    Create(CreateArguments),
    /// List the volumes
    #[command(after_help = "Example:\n  pipevol volume list --json")]
    List,
    /// Show a volume's state, settings and replicas
    #[command(after_help = "Example:\n  pipevol volume show db")]
    Show {
        name: String,
    },
    /// Show a volume's request rates and latencies, and the counters of its replicas
    #[command(after_help = "Example:\n  pipevol volume stats db")]
    Stats {
        name: String,
    },
    /// Export a volume, and print its URI once it serves I/O
    #[command(after_help = "\
Examples:
  pipevol volume attach db
  pipevol volume attach db --listen 127.0.0.1:10809
  pipevol volume attach db --node controller-2 --force")]
    Attach {
        name: String,
        /// Controller node that serves the volume [default: its current one]
        #[arg(long)]
        node: Option<String>,
        #[command(flatten)]
        export: ExportArguments,
        /// Take the volume from another controller node, reachable or not, or replace its export
        #[arg(long)]
        force: bool,
        /// For a live migration: open a second export on --node, which forwards its requests until the volume moves there
        #[arg(long, requires = "node", conflicts_with_all = ["force", "listen", "single_connection"])]
        migrate: bool,
    },
    /// End a live migration that `volume attach --migrate` has started
    ///
    /// Without this command, the volume moves once its second export has a client and its first has none.
    #[command(after_help = "Example:\n  pipevol volume migrate db --commit")]
    #[command(group = clap::ArgGroup::new("decision").required(true))]
    Migrate {
        name: String,
        /// Move the volume now, and close its first export
        #[arg(long, group = "decision")]
        commit: bool,
        /// Keep the volume where it is, and close its second export
        #[arg(long, group = "decision")]
        abort: bool,
    },
    /// Close the export of a volume
    #[command(after_help = "Example:\n  pipevol volume detach db")]
    Detach {
        name: String,
    },
    #[command(flatten)]
    Mapping(super::mapping::Command),
    /// Grow a volume, attached or not
    #[command(after_help = "Example:\n  pipevol volume resize db --size 100G")]
    Resize {
        name: String,
        /// New size, rounded up to 4 KiB
        #[arg(long, value_parser = parse_size)]
        size: u64,
    },
    /// Change the replica count, the limits or the labels of a volume
    #[command(
        after_help = "Example:\n  pipevol volume set db --max-iops 20000 --max-bandwidth 200M"
    )]
    Set {
        name: String,
        #[command(flatten)]
        settings: Settings,
    },
    /// Create an independent volume from a snapshot, without copying data
    #[command(after_help = "Example:\n  pipevol volume clone db@nightly staging")]
    Clone {
        #[arg(value_name = "VOLUME@SNAPSHOT")]
        source: SnapshotName,
        name: String,
    },
    /// Compare the stored bytes of the healthy replicas, snapshots included
    #[command(after_help = "Example:\n  pipevol volume verify db")]
    Verify {
        name: String,
    },
    /// Wait until a volume is healthy, and show the progress of its rebuilds
    #[command(after_help = "Example:\n  pipevol volume wait db --timeout 10m")]
    Wait {
        name: String,
        /// Fail after this long [default: no limit]
        #[arg(long, value_name = "D", value_parser = parse_duration)]
        timeout: Option<Duration>,
    },
    /// Restart an unavailable volume from its best reachable replica, accepting data loss
    #[command(after_help = "Example:\n  pipevol volume salvage db")]
    Salvage {
        name: String,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Give up a volume's unreadable blocks, so that the replicas that are kept for them can be erased
    #[command(after_help = "Example:\n  pipevol volume accept-loss db --blocks 3")]
    AcceptLoss {
        name: String,
        /// Number of unreadable blocks, as `pipevol volume show` reports it
        #[arg(long, value_name = "N")]
        blocks: u64,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Delete a detached volume and its snapshots
    #[command(
        after_help = "Examples:\n  pipevol volume detach db\n  pipevol volume delete db --yes"
    )]
    Delete {
        name: String,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

/// Create a thin volume
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  pipevol volume create db --size 50G
  pipevol volume create web-1 --image debian-12
  pipevol volume create scratch --size 500GB --replicas 2 --io-timeout 10s")]
pub struct CreateArguments {
    name: String,
    /// The project that owns the volume [default: that of the token, or "default"]
    #[arg(long)]
    project: Option<String>,
    /// Size, such as 50G, 50GiB (both binary) or 50GB (decimal); rounded up to 4 KiB
    #[arg(long, value_parser = parse_size, required_unless_present = "image")]
    size: Option<u64>,
    /// Start with the contents of this image, and by default with its size
    #[arg(long)]
    image: Option<String>,
    /// Number of copies
    #[arg(long, value_name = "N", default_value_t = DEFAULT_REPLICA_COUNT)]
    replicas: u8,
    /// Writes wait while fewer copies than this are healthy [default: 1]
    #[arg(long, value_name = "N")]
    min_replicas: Option<u8>,
    /// Number of independent write sequences, for a higher peak rate at more CPU time [default: 1]
    #[arg(long, value_name = "N")]
    shards: Option<u16>,
    /// How long a request may stall before it fails [default: 30s]
    #[arg(long, value_name = "D", value_parser = parse_milliseconds)]
    io_timeout: Option<u64>,
    /// Kind of failure domain that holds at most one copy [default: rack]
    #[arg(long, value_name = "KIND")]
    #[arg(value_parser = build_variant_parser::<FailureDomain>(&["rack", "host"]))]
    failure_domain: Option<FailureDomain>,
    /// Store only encrypted blocks; this cannot be changed later [default: as its project or image]
    #[arg(long)]
    encrypt: bool,
    /// Label by which schedules select the volume; repeat it for several
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_label)]
    label: Vec<(String, String)>,
}

#[derive(clap::Args)]
pub struct ExportArguments {
    /// Protocol of the export [default: nbd]
    #[arg(long, value_parser = build_frontend_parser())]
    frontend: Option<Frontend>,
    /// Serve NBD on this TCP address [default: an owner-only Unix socket]
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve_address)]
    listen: Option<SocketAddr>,
    /// Require TLS, and write a client credential for this export to DIR; needed unless --listen is
    /// a loopback address
    #[arg(long, value_name = "DIR", requires = "listen")]
    tls_dir: Option<PathBuf>,
    /// Serve one NBD connection at a time, each of which fences its predecessor; use this behind a
    /// proxy
    #[arg(long)]
    single_connection: bool,
    /// Let a writable export with TLS serve several connections; unsafe with nbd-client and behind a
    /// proxy, where an abandoned write could replace a later one
    #[arg(long, conflicts_with = "single_connection")]
    multi_connection: bool,
}

impl ExportArguments {
    pub fn prepare_request(&self, export_name: &str) -> Result<AttachRequest> {
        if let Some(directory) = &self.tls_dir {
            prepare_tls_directory(directory, export_name)?;
        }
        Ok(AttachRequest {
            frontend: self.frontend,
            listen: self.listen,
            tls: self.tls_dir.is_some(),
            single_connection: self.single_connection,
            multi_connection: self.multi_connection,
            ..AttachRequest::default()
        })
    }

    /// Saves the credential, and prints the rest.
    pub fn report_attachment(
        &self,
        export_name: &str,
        mut attachment: Attachment,
        context: &Context,
    ) -> Result<()> {
        if let (Some(credential), Some(directory)) =
            (attachment.tls_credential.take(), &self.tls_dir)
        {
            save_credential(directory, export_name, &credential)?;
        }
        context.print_change(&attachment, &attachment.uri)
    }
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct Settings {
    /// Number of copies
    #[arg(long, value_name = "N")]
    replicas: Option<u8>,
    /// Writes wait while fewer copies than this are healthy
    #[arg(long, value_name = "N")]
    min_replicas: Option<u8>,
    /// Requests per second; 0 removes the limit
    #[arg(long, value_name = "N")]
    max_iops: Option<u64>,
    /// Bytes per second; 0 removes the limit
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    max_bandwidth: Option<u64>,
    /// Requests in flight; 0 removes the limit
    #[arg(long, value_name = "N")]
    max_inflight: Option<u32>,
    /// How long a request may stall before it fails
    #[arg(long, value_name = "D", value_parser = parse_milliseconds)]
    io_timeout: Option<u64>,
    /// Label by which schedules select the volume; KEY= removes it
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_label)]
    label: Vec<(String, String)>,
}

pub async fn run(command: Command, client: &Client, context: &Context) -> Result<()> {
    match command {
        Command::Create(arguments) => create_volume(arguments, client, context).await,
        Command::List => {
            context.print_result(client.list_volumes().await?.as_slice(), print_volumes)
        }
        Command::Show { name } => {
            context.print_result(&client.get_volume(&name).await?, print_volume)
        }
        Command::Stats { name } => {
            context.print_result(&client.get_volume_statistics(&name).await?, print_statistics)
        }
        Command::Attach { name, node, export, force, migrate } => {
            let request = AttachRequest { node, force, migrate, ..export.prepare_request(&name)? };
            let attachment = client.attach_volume(&name, &request);
            let attachment = show_progress(format!("Attaching {name}"), attachment).await?;
            export.report_attachment(&name, attachment, context)
        }
        Command::Migrate { name, commit: true, .. } => {
            let attachment =
                show_progress(format!("Moving {name}"), client.commit_migration(&name)).await?;
            let message = format!("Moved volume {name} to node {}", attachment.controller);
            context.print_change(&attachment, &message)
        }
        Command::Migrate { name, .. } => {
            show_progress(
                format!("Aborting the migration of {name}"),
                client.abort_migration(&name),
            )
            .await?;
            context.print_message(&format!("Aborted the migration of volume {name}"))
        }
        Command::Detach { name } => {
            show_progress(format!("Detaching {name}"), client.detach_volume(&name)).await?;
            context.print_message(&format!("Detached volume {name}"))
        }
        Command::Mapping(command) => super::mapping::run(command, client, context).await,
        Command::Resize { name, size } => resize_volume(&name, size, client, context).await,
        Command::Set { name, settings } => update_settings(&name, settings, client, context).await,
        Command::Clone { source, name } => {
            let cloning = client.clone_snapshot(&source.volume, &source.snapshot, &name);
            let volume = show_progress(format!("Cloning {source}"), cloning).await?;
            context.print_change(&volume, &format!("Created volume {} from {source}", volume.name))
        }
        Command::Verify { name } => verify_volume(&name, client, context).await,
        Command::Wait { name, timeout } => {
            wait_until_healthy(&name, timeout, client, context).await
        }
        Command::Salvage { name, confirmation } => {
            salvage_volume(&name, confirmation, client, context).await
        }
        Command::AcceptLoss { name, blocks, confirmation } => {
            let request = AcceptLossRequest { block_count: blocks };
            accept_loss(&name, request, confirmation, client, context).await
        }
        Command::Delete { name, confirmation } => {
            delete_volume(&name, confirmation, client, context).await
        }
    }
}

async fn create_volume(
    arguments: CreateArguments,
    client: &Client,
    context: &Context,
) -> Result<()> {
    let name = arguments.name;
    let request = CreateVolumeRequest {
        name: name.clone(),
        project: arguments.project,
        size_bytes: arguments.size.unwrap_or(0),
        image: arguments.image,
        snapshot: None,
        replica_count: Some(arguments.replicas),
        min_replica_count: arguments.min_replicas,
        shard_count: arguments.shards,
        io_timeout_ms: arguments.io_timeout,
        failure_domain: arguments.failure_domain,
        encrypt: arguments.encrypt,
        labels: arguments.label.into_iter().collect(),
    };
    let volume = show_progress(format!("Creating {name}"), client.create_volume(&request)).await?;
    let size = format_size(volume.size_bytes);
    let replicas = format_count(volume.replica_count.into(), "replica");
    context.print_change(&volume, &format!("Created volume {} ({size}, {replicas})", volume.name))
}

async fn resize_volume(
    name: &str,
    size_bytes: u64,
    client: &Client,
    context: &Context,
) -> Result<()> {
    let request = UpdateVolumeRequest { size_bytes: Some(size_bytes), ..Default::default() };
    let volume =
        show_progress(format!("Resizing {name}"), client.update_volume(name, &request)).await?;
    let size = format_size(volume.size_bytes);
    let note = if volume.uri.is_some() {
        "; a mapped device follows, and other NBD clients see it when they reconnect"
    } else {
        ""
    };
    context.print_change(&volume, &format!("Resized volume {name} to {size}{note}"))
}

async fn update_settings(
    name: &str,
    settings: Settings,
    client: &Client,
    context: &Context,
) -> Result<()> {
    let request = UpdateVolumeRequest {
        size_bytes: None,
        replica_count: settings.replicas,
        min_replica_count: settings.min_replicas,
        io_timeout_ms: settings.io_timeout,
        labels: settings.label.into_iter().collect(),
        max_iops: settings.max_iops,
        max_bandwidth_bytes: settings.max_bandwidth,
        max_inflight: settings.max_inflight,
    };
    let volume =
        show_progress(format!("Updating {name}"), client.update_volume(name, &request)).await?;
    context.print_change(&volume, &format!("Updated volume {name}"))
}

async fn verify_volume(name: &str, client: &Client, context: &Context) -> Result<()> {
    let report = show_progress(format!("Verifying {name}"), client.verify_volume(name)).await?;
    let replicas = format_count(report.replica_count, "healthy replica");
    let blocks = format_count(report.block_count as usize, "block");
    let problems = list_verification_problems(&report);
    let outcome = match report.mismatch_count {
        0 if problems.is_empty() => "identical",
        0 => "not fully readable",
        _ => "different",
    };
    context.print_change(&report, &format!("Compared {blocks} on {replicas}: {outcome}"))?;
    ensure!(
        problems.is_empty(),
        "volume {name} has {}; see `pipevol events --volume {name}` for repairs, then verify again",
        problems.join(", and ")
    );
    Ok(())
}

fn list_verification_problems(report: &pipevol_protocol::VerifyReport) -> Vec<String> {
    let mut problems = Vec::new();
    for (block_count, offsets, problem) in [
        (report.mismatch_count, &report.mismatch_offsets, "a mismatch or a checksum error"),
        (report.lost_block_count, &report.lost_offsets, "no readable copy"),
    ] {
        if block_count > 0 {
            let blocks = format_count(block_count as usize, "block");
            problems.push(format!("{blocks} with {problem}, first at byte offsets {offsets:?}"));
        }
    }
    problems.extend(
        report
            .unread_nodes
            .iter()
            .map(|node| format!("a replica on {node} that could not be read")),
    );
    problems
}

async fn wait_until_healthy(
    name: &str,
    timeout: Option<Duration>,
    client: &Client,
    context: &Context,
) -> Result<()> {
    let (started_at, timeout) = (Instant::now(), timeout.unwrap_or(Duration::MAX));
    let spinner = start_spinner(format!("Waiting for {name}"));
    let mut volume = client.get_volume(name).await?;
    while volume.state != VolumeState::Healthy {
        let state = describe_state(&volume);
        ensure!(started_at.elapsed() < timeout, "after {timeout:?}, volume {name} is {state}");
        show_bar(&spinner, get_rebuild_percent(&volume).unwrap_or(0).into(), 100);
        report_progress(&spinner, format!("Volume {name} is {state}"));
        tokio::time::sleep(WAIT_POLL_INTERVAL).await;
        volume = client.get_volume(name).await?;
    }
    drop(spinner);
    context.print_change(&volume, &format!("Volume {name} is healthy"))
}

async fn salvage_volume(
    name: &str,
    confirmation: Confirmation,
    client: &Client,
    context: &Context,
) -> Result<()> {
    confirmation.confirm(&format!(
        "Volume {name} is {}\nSalvage it? The writes that only the unreachable replicas hold are \
         lost for good, flushed ones included.",
        describe_state(&client.get_volume(name).await?)
    ))?;
    let volume = show_progress(format!("Salvaging {name}"), client.salvage_volume(name)).await?;
    context.print_change(&volume, &format!("Salvaged volume {name}; check the file system on it"))
}

async fn accept_loss(
    name: &str,
    request: AcceptLossRequest,
    confirmation: Confirmation,
    client: &Client,
    context: &Context,
) -> Result<()> {
    let blocks = format_count(request.block_count as usize, "block");
    confirmation.confirm(&format!(
        "Give up {blocks} of volume {name}? The replicas that may have the only copy are erased."
    ))?;
    client.accept_loss(name, &request).await?;
    context.print_message(&format!("Accepted the loss of {blocks} of volume {name}"))
}

async fn delete_volume(
    name: &str,
    confirmation: Confirmation,
    client: &Client,
    context: &Context,
) -> Result<()> {
    let volume = client.get_volume(name).await?;
    // The manager decides for an unavailable volume, which may be in recovery mode without any data.
    ensure!(
        volume.uri.is_none() || volume.state == VolumeState::Unavailable,
        "volume {name} is attached; run `pipevol volume detach {name}` first"
    );
    confirmation.confirm(&format!(
        "Delete volume {name}? Its data ({} used) and its {} are lost.",
        format_size(volume.used_bytes),
        format_count(volume.snapshot_count, "snapshot")
    ))?;
    show_progress(format!("Deleting {name}"), client.delete_volume(name)).await?;
    context.print_message(&format!("Deleted volume {name}"))
}
