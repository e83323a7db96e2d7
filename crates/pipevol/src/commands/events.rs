//! `pipevol events`.

use std::time::Duration;

use anyhow::{Result, ensure};
use pipevol_api::{Client, Event, EventQuery, MAX_PAGE_LENGTH, get_variant_name};

use super::Context;
use crate::terminal::{Table, format_optional, format_time, is_stdout_closed};

const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);

/// Show what happened in the cluster, oldest first
#[derive(clap::Args)]
#[command(after_help = "Example:\n  pipevol events --volume db --limit 20 --follow")]
pub struct Arguments {
    /// Show only the events of this volume
    #[arg(long, value_name = "NAME")]
    volume: Option<String>,
    /// Show only the events of this node
    #[arg(long)]
    node: Option<String>,
    /// Show this many of the newest events
    #[arg(long, value_name = "N", default_value_t = MAX_PAGE_LENGTH as u16)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=MAX_PAGE_LENGTH as i64))]
    limit: u16,
    /// Keep printing new events
    #[arg(long, short)]
    follow: bool,
}

pub async fn run(arguments: Arguments, client: &Client, context: &Context) -> Result<()> {
    let Arguments { volume, node, limit, follow } = arguments;
    ensure!(!(follow && context.json), "--json prints one document, so it excludes --follow");
    let mut query =
        EventQuery { after: None, limit: Some(limit.into()), volume, node, project: None };
    let mut events = client.list_events(&query).await?;
    let mut table = Table::new(&["TIME", "KIND", "VOLUME", "NODE", "MESSAGE"]);
    context.print_result(&events, |events| print_events(&mut table, events))?;
    query.limit = None;
    while follow && !is_stdout_closed() {
        tokio::time::sleep(FOLLOW_INTERVAL).await;
        query.after = events.last().map(|event| event.id).or(query.after);
        events = client.list_events(&query).await?;
        print_events(&mut table, &events);
    }
    Ok(())
}

fn print_events(table: &mut Table, events: &[Event]) {
    for event in events {
        let actor = event.actor.as_ref().map(|actor| format!(" (by {actor})")).unwrap_or_default();
        table.add_row([
            format_time(event.time_ms),
            get_variant_name(&event.kind),
            format_optional(event.volume.as_ref()),
            format_optional(event.node.as_ref()),
            format!("{}{actor}", event.message),
        ]);
    }
    table.print();
    table.clear_rows();
}
