//! `pipevol token`.

use anyhow::{Context as _, Result};
use pipevol_api::{Client, CreateTokenRequest, Role, TokenInfo, get_variant_name};

use super::Context;
use super::value_parsers::{build_variant_parser, parse_milliseconds};
use crate::terminal::{Table, format_time};

/// Give a tenant or a program access to one project
#[derive(clap::Subcommand)]
#[command(after_help = "\
Example:
  pipevol token create acme-ci --project acme --role operator
  PIPEVOL_TOKEN=TOKEN pipevol volume list")]
pub enum Command {
    /// Create a token, and print it; it is not shown again
    #[command(after_help = "\
Examples:
  pipevol token create acme-ci --project acme --role operator --expires 30d
  pipevol token create on-call --all-projects --role reader")]
    #[command(group = clap::ArgGroup::new("scope").required(true))]
    Create {
        name: String,
        /// The only project that the token sees
        #[arg(long, group = "scope")]
        project: Option<String>,
        /// Let a reader see the whole cluster instead
        #[arg(long, group = "scope")]
        all_projects: bool,
        /// A reader changes nothing
        #[arg(long, value_parser = build_variant_parser::<Role>(&["reader", "operator"]))]
        role: Role,
        /// How long the token is valid, at most 365d [default: 90d]
        #[arg(long, value_name = "DURATION", value_parser = parse_milliseconds)]
        expires: Option<u64>,
    },
    /// List the tokens, without their secrets
    #[command(after_help = "Example:\n  pipevol token list")]
    List,
    /// End a token at once
    #[command(after_help = "Example:\n  pipevol token revoke acme-ci")]
    Revoke {
        name: String,
        /// Accepted like that of deletions; this command asks no question
        #[arg(long, short, hide = true)]
        yes: bool,
    },
}

pub async fn run(command: Command, client: &Client, context: &Context) -> Result<()> {
    match command {
        Command::Create { name, project, role, expires, .. } => {
            let info = client
                .create_token(&CreateTokenRequest { name, project, role, lifetime_ms: expires })
                .await?;
            context.print_change(
                &info,
                info.token.as_ref().context("the manager has sent no token")?.expose(),
            )
        }
        Command::List => context.print_result(client.list_tokens().await?.as_slice(), print_tokens),
        Command::Revoke { name, .. } => {
            client.revoke_token(&name).await?;
            context.print_message(&format!("Revoked token {name}"))
        }
    }
}

fn print_tokens(tokens: &[TokenInfo]) {
    let mut table = Table::new(&["NAME", "PROJECT", "ROLE", "EXPIRES"]);
    for TokenInfo { name, project, role, expires_at_ms, .. } in tokens {
        let project = project.clone().unwrap_or_else(|| "(all)".into());
        table.add_row([name.clone(), project, get_variant_name(role), format_time(*expires_at_ms)]);
    }
    table.print();
}
