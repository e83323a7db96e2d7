//! `pipevol manager`, `pipevol controller` and `pipevol replica`.

use std::io;
use std::path::PathBuf;

use anyhow::Result;
use pipevol_api::{NodeRole, load_config};
use rustix::process::{Signal, getpid, kill_process};

use crate::signals::listen_for_stop_signal;

#[derive(clap::Args)]
pub struct Arguments {
    /// The daemon's config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Least severe level to log: error, warn, info, debug or trace
    #[arg(long, value_name = "LEVEL", env = "PIPEVOL_LOG_LEVEL", default_value = "info")]
    log_level: tracing::Level,
    /// Stop when stdin is closed, so that a temporary cluster ends with its creator
    #[arg(long, hide = true)]
    stop_on_stdin_close: bool,
}

pub fn run(role: NodeRole, arguments: Arguments) -> Result<()> {
    // Reporting a failed log write would panic when the disk that holds the log is full.
    let subscriber = tracing_subscriber::fmt().log_internal_errors(false);
    subscriber.with_writer(io::stderr).with_max_level(arguments.log_level).init();
    let stop_signal = listen_for_stop_signal()?;
    let shutdown = async {
        stop_signal.await;
        tracing::info!("received a stop signal; draining");
    };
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
            let manager = pipevol_manager::run_manager(load_config(path)?, shutdown);
            tokio::runtime::Runtime::new()?.block_on(manager)?;
        }
        NodeRole::Controller => {
            pipevol::block_on(pipevol_node::run_controller(load_config(path)?, shutdown))?;
        }
        NodeRole::Replica => {
            pipevol::block_on(pipevol_node::run_replica(load_config(path)?, shutdown))?;
        }
    }
    tracing::info!("stopped");
    Ok(())
}
