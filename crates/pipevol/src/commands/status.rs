//! `pipevol status`.

use anyhow::Result;
use pipevol::units::format_size;
use pipevol_api::{Client, ClusterStatus, NodeCounts, Problem, VolumeCounts, list_problems};

use super::Context;
use crate::terminal::Table;

const MAX_PROBLEM_COUNT: usize = 20;

pub async fn run((): (), client: &Client, context: &Context) -> Result<()> {
    let status = client.get_status().await?;
    context.print_result(&status, print_status)?;
    if !context.json {
        let has_unhealthy_volume = status.volumes.degraded + status.volumes.unavailable > 0;
        let volumes =
            if has_unhealthy_volume { client.list_all_volumes().await? } else { Vec::new() };
        print_problems(&list_problems(&status, &client.list_nodes().await?, volumes));
    }
    Ok(())
}

fn print_status(status: &ClusterStatus) {
    let format_counts = |NodeCounts { up, down }| format!("{up} up, {down} down");
    let VolumeCounts { healthy, degraded, unavailable } = status.volumes;
    let [available, capacity, provisioned] =
        [status.available_bytes, status.capacity_bytes, status.provisioned_bytes].map(format_size);
    Table::from_fields([
        ("Cluster", status.cluster_id.to_string()),
        ("Feature level", status.feature_level.to_string()),
        ("Managers", format!("{}; leader {}", format_counts(status.managers), status.leader)),
        ("Controller nodes", format_counts(status.controllers)),
        ("Replica nodes", format_counts(status.replicas)),
        ("Volumes", format!("{healthy} healthy, {degraded} degraded, {unavailable} unavailable")),
        ("Disks", format!("{available} free of {capacity}; {provisioned} provisioned")),
    ])
    .print();
}

fn print_problems(problems: &[Problem]) {
    if problems.is_empty() {
        return;
    }
    println!();
    let mut table = Table::new(&["NEEDS ATTENTION", "STATE", "REASON"]);
    problems
        .iter()
        .take(MAX_PROBLEM_COUNT)
        .for_each(|problem| table.add_row([&problem.subject, &problem.state, &problem.reason]));
    table.print();
    if problems.len() > MAX_PROBLEM_COUNT {
        let omitted_count = problems.len() - MAX_PROBLEM_COUNT;
        println!("and {omitted_count} more; see `pipevol node list` and `pipevol volume list`");
    }
}
