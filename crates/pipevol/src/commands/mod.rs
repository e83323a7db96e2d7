//! The command line. Each module defines the arguments of one command and runs it.

mod backup;
mod backup_target;
mod bench;
mod context;
mod csi;
mod daemon;
mod disk;
mod drain;
mod evacuate;
mod events;
mod fault;
mod image;
mod image_file;
mod image_import;
mod key;
mod local_cluster;
mod mapping;
mod metadata;
mod node;
mod own_executable;
mod project;
mod restart;
mod restart_socket;
mod restart_trigger;
mod schedule;
mod setup;
mod snapshot;
mod snapshot_diff;
mod soak;
mod status;
mod temporary_volume;
mod tls_directory;
mod token;
mod top;
mod value_parsers;
mod volume;
mod volume_report;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
use pipevol_api::NodeRole;

use self::context::Context;

/// Replicated network block store
#[derive(Parser)]
#[command(
    name = "pipevol",
    version,
    after_help = "\
Examples:
  pipevol up --detach                    start a cluster on this machine
  pipevol volume create db --size 50G    create a volume with three replicas
  pipevol volume attach db               export it over NBD and print its URI
  pipevol down                           stop the cluster and keep its data"
)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    context: Context,
}

#[derive(Subcommand)]
enum Command {
    Up(local_cluster::UpArguments),
    Down(local_cluster::DownArguments),
    #[command(subcommand)]
    Cluster(setup::Command),
    /// Summarize the cluster and list what needs attention
    #[command(after_help = "Example:\n  pipevol status")]
    Status,
    Events(events::Arguments),
    Top(top::Arguments),
    #[command(subcommand)]
    Volume(volume::Command),
    #[command(subcommand)]
    Snapshot(snapshot::Command),
    #[command(subcommand)]
    Image(image::Command),
    #[command(subcommand)]
    Backup(backup::Command),
    #[command(subcommand)]
    Schedule(schedule::Command),
    #[command(subcommand)]
    Project(project::Command),
    #[command(subcommand)]
    Token(token::Command),
    #[command(subcommand)]
    Key(key::Command),
    #[command(subcommand)]
    Node(node::Command),
    #[command(subcommand)]
    Disk(disk::Command),
    #[command(subcommand)]
    Fault(fault::Command),
    #[command(subcommand)]
    Metadata(metadata::Command),
    /// Run a manager daemon, which serves the API and places and repairs volumes
    #[command(after_help = "\
Example:
  pipevol manager --config /var/lib/pipevol/manager.toml --log-format json")]
    Manager(daemon::Arguments),
    /// Run a controller daemon, which exports volumes and replicates their requests
    #[command(after_help = "\
Example:
  pipevol controller --config /var/lib/pipevol/controller.toml --log-format json")]
    Controller(daemon::Arguments),
    /// Run a replica daemon, which stores the replicas on a server's disks
    #[command(after_help = "\
Example:
  pipevol replica --config /var/lib/pipevol/replica.toml --log-format json")]
    Replica(daemon::Arguments),
    Mapper(mapping::MapperArguments),
    Csi(csi::Arguments),
    Bench(Box<bench::Arguments>),
    Soak(soak::Arguments),
    /// Print a shell completion script
    #[command(after_help = "Example:\n  source <(pipevol completions bash)")]
    Completions {
        shell: clap_complete::Shell,
    },
}

pub fn run(Arguments { command, context }: Arguments) -> Result<()> {
    match command {
        Command::Up(arguments) => local_cluster::run_up(arguments, &context),
        Command::Down(arguments) => local_cluster::run_down(arguments, &context),
        Command::Cluster(command) => setup::run(command, &context),
        Command::Status => context.run_with_client(status::run, ()),
        Command::Events(arguments) => context.run_with_client(events::run, arguments),
        Command::Top(arguments) => context.run_with_client(top::run, arguments),
        Command::Volume(command) => context.run_with_client(volume::run, command),
        Command::Snapshot(command) => context.run_with_client(snapshot::run, command),
        Command::Image(command) => image::run(command, &context),
        Command::Backup(command) => context.run_with_client(backup::run, command),
        Command::Schedule(command) => context.run_with_client(schedule::run, command),
        Command::Project(command) => context.run_with_client(project::run, command),
        Command::Key(command) => context.run_with_client(key::run, command),
        Command::Token(command) => context.run_with_client(token::run, command),
        Command::Node(node::Command::Join(arguments)) => setup::run_join(*arguments, &context),
        Command::Node(node::Command::Admin(command)) => context.run_with_client(node::run, command),
        Command::Disk(command) => context.run_with_client(disk::run, command),
        Command::Fault(command) => context.run_with_client(fault::run, command),
        Command::Metadata(command) => metadata::run(command, &context),
        Command::Manager(arguments) => daemon::run(NodeRole::Manager, arguments),
        Command::Controller(arguments) => daemon::run(NodeRole::Controller, arguments),
        Command::Replica(arguments) => daemon::run(NodeRole::Replica, arguments),
        Command::Mapper(arguments) => mapping::run_mapper(arguments),
        Command::Csi(arguments) => csi::run(arguments, &context),
        Command::Bench(arguments) => bench::run(*arguments, &context),
        Command::Soak(arguments) => soak::run(arguments, &context),
        Command::Completions { shell } => print_completions(shell),
    }
}

fn print_completions(shell: clap_complete::Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "pipevol", &mut script);
    print!("{}", String::from_utf8(script)?);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_command_has_examples_that_parse() {
        let mut commands = vec![Arguments::command()];
        while let Some(command) = commands.pop() {
            let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
            assert!(help.contains("Example"), "`{command}` has no example");
            for line in help.lines().filter(|line| line.starts_with("  pipevol ")) {
                // Two spaces start an explanation, and quotes enclose a command substitution.
                let example = line.trim().split("  ").next().unwrap();
                let example = Vec::from_iter(example.split('"').step_by(2)).join("VALUE");
                let error = Arguments::try_parse_from(example.split(' ')).err();
                assert!(error.is_none(), "{line}: {error:?}");
            }
            commands.extend(command.get_subcommands().cloned());
        }
    }
}
