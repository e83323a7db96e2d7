//! `pipevol metadata`.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use pipevol_api::{
    Client, MetadataBackup, RecoverRequest, RecoveryPlan, RecoveryQuery, get_variant_name,
    load_config,
};
use pipevol_files::create_private_file;

use super::Context;
use crate::terminal::{
    Confirmation, Table, format_count, format_optional, print_json, show_progress,
};

/// Back up, restore and recover the managers' metadata, which holds no volume data
#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  pipevol metadata backup metadata.json
  pipevol metadata restore metadata.json --manager-config manager.toml
  pipevol metadata recover")]
pub enum Command {
    /// Write a consistent copy of the metadata to a new file, or to stdout for -
    #[command(after_help = "Example:\n  pipevol metadata backup metadata.json")]
    Backup {
        file: PathBuf,
    },
    /// Load a backup into a metadata store that holds no volume, while the managers are stopped
    #[command(after_help = "\
Example:
  pipevol metadata restore metadata.json --manager-config /var/lib/pipevol/manager.toml")]
    Restore {
        file: PathBuf,
        /// The manager config that names the store, embedded or etcd
        #[arg(long, value_name = "FILE")]
        manager_config: PathBuf,
    },
    Recover(RecoverArguments),
}

/// Update old or lost metadata from what the nodes report, and end recovery mode
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  pipevol metadata recover --dry-run
  pipevol metadata recover --skip-losses
  pipevol metadata recover")]
pub struct RecoverArguments {
    /// Only show the reports and what would be given up
    #[arg(long)]
    dry_run: bool,
    /// Leave each volume in recovery mode for which something would be given up
    #[arg(long)]
    skip_losses: bool,
    /// Where the nodes contradict each other, keep the history that this node has
    #[arg(long, value_name = "NODE")]
    prefer_node: Option<String>,
    #[command(flatten)]
    confirmation: Confirmation,
}

pub fn run(command: Command, context: &Context) -> Result<()> {
    match command {
        Command::Backup { file } => context.run_with_client(create_backup, file),
        Command::Recover(arguments) => context.run_with_client(recover_metadata, arguments),
        Command::Restore { file, manager_config } => {
            let backup = read_backup(&file)
                .with_context(|| format!("cannot read backup {}", file.display()))?;
            let config = load_config(&manager_config)?;
            let restoration = pipevol_manager::restore_backup(&config, backup);
            pipevol::block_on(show_progress("Restoring the metadata".into(), restoration))
                .with_context(|| format!("cannot restore backup {}", file.display()))?;
            let next_step = "start every node, then run `pipevol metadata recover --skip-losses`";
            context.print_message(&format!(
                "Restored the metadata from {}; {next_step}",
                file.display()
            ))
        }
    }
}

async fn create_backup(path: PathBuf, client: &Client, context: &Context) -> Result<()> {
    let backup = show_progress("Reading the metadata".into(), client.create_backup()).await?;
    if path == Path::new("-") {
        return print_json(&backup);
    }
    create_private_file(&path, serde_json::to_vec(&backup)?)?;
    context.print_message(&format!("Wrote the metadata to {}", path.display()))
}

async fn recover_metadata(
    arguments: RecoverArguments,
    client: &Client,
    context: &Context,
) -> Result<()> {
    let query = RecoveryQuery { preferred_node: arguments.prefer_node };
    let plan =
        show_progress("Collecting the nodes' reports".into(), client.get_recovery_plan(&query))
            .await?;
    plan.unused_disks.iter().for_each(|description| eprintln!("warning: {description}"));
    if arguments.dry_run || (plan.volumes.is_empty() && plan.unrecorded_nodes.is_empty()) {
        return context.print_result(&plan, |plan| print!("{}", format_plan(plan)));
    }
    eprint!("{}", format_plan(&plan));
    let accepted_loss_digest = plan.loss_digest.clone().filter(|_| !arguments.skip_losses);
    arguments.confirmation.confirm(match accepted_loss_digest {
        Some(_) => {
            "Recover the metadata? What is given up above, and any write that only an unreported node \
             has, is lost for good. To avoid that, start those nodes or pass --skip-losses."
        }
        None => "Recover the volumes for which nothing is given up?",
    })?;
    let request = RecoverRequest { preferred_node: query.preferred_node, accepted_loss_digest };
    let remaining =
        show_progress("Recovering the metadata".into(), client.recover_metadata(&request))
            .await?
            .volumes;
    let remaining_count = format_count(remaining.len(), "volume");
    ensure!(
        remaining.is_empty() || arguments.skip_losses,
        "recovery mode continues for {remaining_count}, such as {}; see `pipevol metadata recover --dry-run`",
        remaining[0].name
    );
    let recovered_count =
        format_count(plan.volumes.len().saturating_sub(remaining.len()), "volume");
    context.print_change(
        &plan,
        &format!("Recovered {recovered_count}, and left {remaining_count} in recovery mode"),
    )
}

fn format_plan(plan: &RecoveryPlan) -> String {
    if plan.volumes.is_empty() {
        return match plan.unrecorded_nodes.is_empty() {
            true => "No volume needs recovery\n".into(),
            false => format!(
                "The metadata was lost, and the reported nodes have no volume: {}\n",
                plan.reported_nodes.join(", ")
            ),
        };
    }
    let join_names =
        |names: &[String]| format_optional((!names.is_empty()).then(|| names.join(", ")));
    let nodes = Table::from_fields([
        ("Reported nodes", join_names(&plan.reported_nodes)),
        ("Unreported nodes", join_names(&plan.unreported_nodes)),
    ]);
    let mut volumes = Table::new(&["VOLUME", "ACTION", "STORES", "MISSING MEMBERS", "GIVES UP"]);
    for volume in &plan.volumes {
        volumes.add_row([
            volume.name.clone(),
            get_variant_name(&volume.action),
            join_names(&volume.store_nodes),
            join_names(&volume.missing_members),
            format_optional(volume.loss.as_ref()),
        ]);
    }
    format!("{}\n{}", nodes.render(), volumes.render())
}

fn read_backup(path: &Path) -> Result<MetadataBackup> {
    const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
    // A stream refuses a wrong file, such as a disk image, without reading all of it.
    let mut reader = BufReader::new(File::open(path)?);
    if reader.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
        reader.consume(BYTE_ORDER_MARK.len());
    }
    Ok(serde_json::from_reader(reader)?)
}
