//! `pipevol backup target`.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, anyhow, ensure};
use ini::{Ini, ParseOption};
use pipevol_api::{AddTargetRequest, Client, S3Credentials, Secret, TargetInfo, TargetSpec};

use super::Context;
use crate::terminal::{Table, format_optional, show_progress};

const MAX_FILE_BYTES: u64 = 1 << 20;

/// Add, list and remove the buckets and directories that hold backups
#[derive(clap::Subcommand)]
#[command(after_help = "Example:\n  pipevol backup target list")]
pub enum Command {
    /// Add a target, or replace the credentials of an existing one
    #[command(after_help = "\
Examples:
  pipevol backup target add nas file:///mnt/backups
  pipevol backup target add offsite s3://backups/cluster-1 --region eu-west-1 --credentials-file credentials --key-file key")]
    Add {
        #[arg(value_name = "TARGET")]
        name: String,
        /// s3://BUCKET/PREFIX, or file:///PATH of a directory that every manager and controller node has mounted
        url: String,
        /// An S3 server other than Amazon's
        #[arg(long, value_name = "URL")]
        endpoint: Option<String>,
        /// The bucket's region [default: that of the credentials file, or us-east-1]
        #[arg(long)]
        region: Option<String>,
        /// A file in the form of ~/.aws/credentials
        #[arg(long, value_name = "FILE")]
        credentials_file: Option<PathBuf>,
        /// The section of the credentials file
        #[arg(long, default_value = "default", requires = "credentials_file")]
        profile: String,
        /// Encrypt the backups with the text in this file, such as the output of `openssl rand -hex 32`
        #[arg(long, value_name = "FILE")]
        key_file: Option<PathBuf>,
    },
    /// List the targets
    #[command(after_help = "Example:\n  pipevol backup target list")]
    List,
    /// Forget a target and its credentials; its backups are kept
    #[command(after_help = "Example:\n  pipevol backup target remove offsite")]
    Remove {
        #[arg(value_name = "TARGET")]
        name: String,
    },
}

pub async fn run(command: Command, client: &Client, context: &Context) -> Result<()> {
    match command {
        Command::Add { name, url, endpoint, region, credentials_file, profile, key_file } => {
            let loaded =
                credentials_file.map(|path| load_credentials(&path, &profile)).transpose()?;
            let (credentials, file_region) = loaded.unzip();
            let key = key_file.map(|path| load_key(&path)).transpose()?;
            let target = TargetSpec {
                url,
                endpoint,
                region: region.or(file_region.flatten()),
                credentials,
                key,
            };
            let request = AddTargetRequest { name: name.clone(), target };
            let info = show_progress(format!("Opening target {name}"), client.add_target(&request))
                .await?;
            context.print_change(&info, &format!("Added backup target {name}"))
        }
        Command::List => {
            context.print_result(client.list_targets().await?.as_slice(), print_targets)
        }
        Command::Remove { name } => {
            client.remove_target(&name).await?;
            context.print_message(&format!("Removed backup target {name}"))
        }
    }
}

fn read_file(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let result =
        File::open(path).and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes));
    result.with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(
        bytes.len() as u64 <= MAX_FILE_BYTES,
        "{} is longer than {MAX_FILE_BYTES} bytes",
        path.display()
    );
    Ok(bytes)
}

/// Binary contents stand for their hexadecimal digits.
fn load_key(path: &Path) -> Result<Secret> {
    Ok(Secret::new(String::from_utf8(read_file(path)?).unwrap_or_else(|error| {
        error.as_bytes().iter().map(|byte| format!("{byte:02x}")).collect()
    })))
}

/// Also returns the profile's region. No error quotes the file.
fn load_credentials(path: &Path, profile: &str) -> Result<(S3Credentials, Option<String>)> {
    let bytes = read_file(path)?;
    let options = ParseOption { enabled_escape: false, ..ParseOption::default() };
    let file = Ini::load_from_str_opt(
        String::from_utf8_lossy(&bytes).trim_start_matches('\u{feff}'),
        options,
    )
    .map_err(|error| {
        anyhow!(
            "line {} of {} is not in the form of ~/.aws/credentials",
            error.line,
            path.display()
        )
    })?;
    let get_value = |key| file.get_from(Some(profile), key);
    let require_value = |key| {
        get_value(key)
            .map(Secret::new)
            .with_context(|| format!("{} has no {key} in section [{profile}]", path.display()))
    };
    let credentials = S3Credentials {
        access_key_id: require_value("aws_access_key_id")?,
        secret_access_key: require_value("aws_secret_access_key")?,
        session_token: get_value("aws_session_token").map(Secret::new),
    };
    Ok((credentials, get_value("region").map(String::from)))
}

fn print_targets(targets: &[TargetInfo]) {
    let mut table = Table::new(&["NAME", "URL", "ENDPOINT", "ENCRYPTED"]);
    for TargetInfo { name, url, endpoint, is_encrypted } in targets {
        table.add_row([
            name.as_str(),
            url,
            &format_optional(endpoint.as_ref()),
            if *is_encrypted { "yes" } else { "no" },
        ]);
    }
    table.print();
}
