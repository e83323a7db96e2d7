//! `pipevol manager`, `pipevol controller` and `pipevol replica`.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use pipevol_api::{
    ControllerConfig, ManagerConfig, NodeRole, ReplicaConfig, TlsCredential, load_config,
};
use pipevol_node::HANDOVER_FORMAT;
use rustix::process::{Pid, Resource, Signal, getpid, getrlimit, kill_process};
use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

use super::restart_socket::request_restart;
use super::restart_trigger::RestartTrigger;

const DESCRIPTOR_TABLE_SIZE: u64 = 16_384;

/// The rules run on one thread at a time, and these suffice for their requests' TLS, HTTP and JSON.
const MAX_MANAGER_THREAD_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct Arguments {
    /// The daemon's config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    log: LogArguments,
    /// Only check that the config file loads, and exit
    #[arg(long)]
    check: bool,
    /// With --check: also check that this executable can take the clients of a process with this format
    #[arg(long, hide = true, requires = "check")]
    handover_format: Option<u32>,
    /// Only ask the daemon with this process id to restart, as `systemctl reload` does, and wait for that
    #[arg(long, value_name = "PID", conflicts_with = "check", value_parser = clap::value_parser!(i32).range(1..))]
    restart_process: Option<i32>,
    /// Stop when stdin is closed, so that a temporary cluster ends with its creator
    #[arg(long, hide = true)]
    stop_on_stdin_close: bool,
}

#[derive(clap::Args)]
pub struct LogArguments {
    /// Least severe level to log: error, warn, info, debug or trace
    #[arg(long, value_name = "LEVEL", env = "PIPEVOL_LOG_LEVEL", default_value = "info")]
    log_level: tracing::Level,
    /// Format of the log on stderr
    #[arg(long, value_name = "FORMAT", env = "PIPEVOL_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    /// One object on each line
    Json,
}

impl LogArguments {
    pub fn run_with_logging(&self, run_service: impl FnOnce() -> Result<()>) -> Result<()> {
        // Reporting a failed log write would panic when the disk that holds the log is full.
        let subscriber = tracing_subscriber::fmt().log_internal_errors(false);
        let subscriber = subscriber.with_writer(io::stderr).with_max_level(self.log_level);
        match self.log_format {
            LogFormat::Text => {
                subscriber.init();
                run_service()
            }
            LogFormat::Json => {
                subscriber.json().flatten_event(true).with_span_list(false).init();
                // The default hook and `main` would each print a line that is not JSON.
                std::panic::set_hook(Box::new(|panic| tracing::error!("{panic}")));
                run_service().inspect_err(|error| {
                    tracing::error!("{error:#}");
                    std::process::exit(1);
                })
            }
        }
    }
}

pub fn run(role: NodeRole, arguments: Arguments) -> Result<()> {
    if let Some(pid) = arguments.restart_process.and_then(Pid::from_raw) {
        return request_restart(pid);
    }
    if arguments.check {
        let format = arguments.handover_format.unwrap_or(HANDOVER_FORMAT);
        ensure!(
            format == HANDOVER_FORMAT,
            "it reads handover format {HANDOVER_FORMAT}, and not {format}"
        );
        return check_config(role, &arguments.config);
    }
    arguments.log.run_with_logging(|| run_daemon(role, &arguments))
}

fn check_config(role: NodeRole, path: &Path) -> Result<()> {
    match role {
        NodeRole::Manager => load_config::<ManagerConfig>(path)?.validate()?,
        NodeRole::Replica => load_config::<ReplicaConfig>(path)?.node.validate()?,
        // A new process that failed on one of these would disconnect the clients of a handover.
        NodeRole::Controller => {
            let config: ControllerConfig = load_config(path)?;
            config.node.validate()?;
            TlsCredential::load(&config.cluster.credential_file)?;
        }
    }
    Ok(())
}

/// Once a process has threads, each growth of this table blocks their opens for an RCU grace period.
fn expand_descriptor_table() -> io::Result<()> {
    let size = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(DESCRIPTOR_TABLE_SIZE);
    Ok(rustix::io::fcntl_dupfd_cloexec(io::stderr(), size as i32 - 1).map(drop)?)
}

/// Keeps this process's memory allocations from waiting for the writeback of a file system that is mounted on
/// one of its own volumes. Later threads inherit the state, and the loss of the capability.
pub fn become_io_flusher() -> io::Result<()> {
    if let Err(error) = rustix::process::configure_io_flusher_behavior(true) {
        tracing::info!(%error, "mounting a volume on this host needs CAP_SYS_RESOURCE and Linux 5.6");
        return Ok(());
    }
    // The capability would also let stores exceed quotas.
    let mut sets = capabilities(None)?;
    for set in [&mut sets.effective, &mut sets.permitted, &mut sets.inheritable] {
        set.remove(CapabilitySet::SYS_RESOURCE);
    }
    Ok(set_capabilities(None, sets)?)
}

fn run_daemon(role: NodeRole, arguments: &Arguments) -> Result<()> {
    tracing::info!(%role, version = env!("CARGO_PKG_VERSION"), "starting");
    become_io_flusher()?;
    expand_descriptor_table()?;
    let mut trigger =
        RestartTrigger::new((role == NodeRole::Controller).then_some(HANDOVER_FORMAT))?;
    if arguments.stop_on_stdin_close {
        std::thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            kill_process(getpid(), Signal::TERM)
        });
    }
    let path = &arguments.config;
    // Controllers and replicas have their own event loops, and use Tokio only for control.
    match role {
        NodeRole::Manager => {
            let manager = pipevol_manager::run_manager(load_config(path)?, &mut trigger);
            let core_count = std::thread::available_parallelism().map_or(1, usize::from);
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            builder.worker_threads(core_count.min(MAX_MANAGER_THREAD_COUNT));
            builder.enable_all().build()?.block_on(manager)?;
        }
        NodeRole::Controller => {
            let shutdown = async {
                trigger.stop_signal.as_mut().await;
                tracing::info!("received a stop signal; draining");
            };
            let config = load_config(path)?;
            pipevol::block_on(pipevol_node::run_controller(
                config,
                shutdown,
                &mut trigger.requests,
            ))?;
        }
        NodeRole::Replica => {
            pipevol::block_on(pipevol_node::run_replica(load_config(path)?, &mut trigger))?;
        }
    }
    tracing::info!("stopped");
    trigger.restart_if_ordered()
}
