//! `pipevol metadata`.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use pipevol_api::{Client, MetadataBackup, load_config};
use pipevol_files::create_private_file;

use super::Context;
use crate::terminal::{print_json, show_progress};

/// Back up and restore the managers' metadata, which holds no volume data
#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  pipevol metadata backup metadata.json
  pipevol metadata restore metadata.json --manager-config manager.toml")]
pub enum Command {
    /// Write a consistent copy of the metadata to a new file, or to stdout for -
    #[command(after_help = "Example:\n  pipevol metadata backup metadata.json")]
    Backup { file: PathBuf },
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
}

pub fn run(command: Command, context: &Context) -> Result<()> {
    match command {
        Command::Backup { file } => context.run_with_client(create_backup, file),
        Command::Restore { file, manager_config } => {
            let backup = read_backup(&file)
                .with_context(|| format!("cannot read backup {}", file.display()))?;
            let config = load_config(&manager_config)?;
            let restoration = pipevol_manager::restore_backup(&config, backup);
            pipevol::block_on(show_progress("Restoring the metadata".into(), restoration))?;
            context.print_message(&format!("Restored the metadata from {}", file.display()))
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

fn read_backup(path: &Path) -> Result<MetadataBackup> {
    const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
    // A stream refuses a wrong file, such as a disk image, without reading all of it.
    let mut reader = BufReader::new(File::open(path)?);
    if reader.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
        reader.consume(BYTE_ORDER_MARK.len());
    }
    Ok(serde_json::from_reader(reader)?)
}
