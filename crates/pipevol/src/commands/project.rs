//! `pipevol project`.

use anyhow::Result;
use pipevol::units::{format_size, parse_size};
use pipevol_api::{Client, CreateProjectRequest, ProjectInfo, ProjectSettings, Quota};

use super::Context;
use crate::terminal::Table;

const UNLIMITED: &str = "unlimited";

/// Separate tenants, and bound what each may create
#[derive(clap::Subcommand)]
#[command(after_help = "\
Example:
  pipevol project create acme --max-size 2T --max-volumes 50
  pipevol token create acme-ci --project acme --role operator")]
pub enum Command {
    /// Create a project
    #[command(after_help = "Example:\n  pipevol project create acme --max-size 2T")]
    Create {
        name: String,
        #[command(flatten)]
        settings: SettingArguments,
    },
    /// Change a project's settings; its volumes stay as they are
    #[command(
        after_help = "Example:\n  pipevol project set acme --max-size 4T --max-volumes unlimited"
    )]
    Set {
        name: String,
        #[command(flatten)]
        settings: SettingArguments,
    },
    /// List the projects, with their usage and quotas
    #[command(after_help = "Example:\n  pipevol project list")]
    List,
    /// Delete an empty project; its backups are kept
    #[command(after_help = "Example:\n  pipevol project delete acme")]
    Delete {
        name: String,
        /// Accepted like that of other deletions; this one loses nothing, and asks no question
        #[arg(long, short, hide = true)]
        yes: bool,
    },
}

#[derive(clap::Args)]
pub struct SettingArguments {
    /// Limit on the sum of the sizes of its volumes and images, or "unlimited"
    #[arg(long, value_name = "SIZE", value_parser = parse_size_limit)]
    max_size: Option<u64>,
    /// Limit on its volumes and images, or "unlimited"
    #[arg(long, value_name = "N", value_parser = parse_count_limit)]
    max_volumes: Option<u64>,
    /// Limit on the snapshots of all its volumes, or "unlimited"
    #[arg(long, value_name = "N", value_parser = parse_count_limit)]
    max_snapshots: Option<u64>,
    /// Encrypt every new volume of the project
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    encrypt: Option<bool>,
}

fn parse_size_limit(text: &str) -> Result<u64> {
    Ok(if text == UNLIMITED { Quota::UNLIMITED } else { parse_size(text)? })
}

fn parse_count_limit(text: &str) -> Result<u64> {
    Ok(if text == UNLIMITED { Quota::UNLIMITED } else { text.parse()? })
}

impl From<SettingArguments> for ProjectSettings {
    fn from(
        SettingArguments { max_size, max_volumes, max_snapshots, encrypt }: SettingArguments,
    ) -> Self {
        Self { quota: Quota { max_size_bytes: max_size, max_volumes, max_snapshots }, encrypt }
    }
}

pub async fn run(command: Command, client: &Client, context: &Context) -> Result<()> {
    match command {
        Command::Create { name, settings } => {
            let ProjectSettings { quota, encrypt } = settings.into();
            let project = client
                .create_project(&CreateProjectRequest {
                    name,
                    quota,
                    encrypt: encrypt == Some(true),
                })
                .await?;
            context.print_change(&project, &format!("Created project {}", project.name))
        }
        Command::Set { name, settings } => context.print_change(
            &client.update_project(&name, &settings.into()).await?,
            &format!("Updated project {name}"),
        ),
        Command::List => {
            context.print_result(client.list_projects().await?.as_slice(), print_projects)
        }
        Command::Delete { name, .. } => {
            client.delete_project(&name).await?;
            context.print_message(&format!("Deleted project {name}"))
        }
    }
}

fn print_projects(projects: &[ProjectInfo]) {
    let format_usage = |used, limit: Option<u64>, format_value: fn(u64) -> String| match limit {
        Some(limit) => format!("{} of {}", format_value(used), format_value(limit)),
        None => format_value(used),
    };
    let mut table = Table::new(&["NAME", "SIZE", "VOLUMES", "SNAPSHOTS", "ENCRYPT"]);
    for ProjectInfo { name, quota, encrypt, usage } in projects {
        table.add_row([
            name.clone(),
            format_usage(usage.size_bytes, quota.max_size_bytes, format_size),
            format_usage(usage.volume_count, quota.max_volumes, |count| count.to_string()),
            format_usage(usage.snapshot_count, quota.max_snapshots, |count| count.to_string()),
            if *encrypt { "yes" } else { "no" }.into(),
        ]);
    }
    table.print();
}
