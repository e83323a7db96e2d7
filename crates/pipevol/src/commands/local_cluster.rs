//! `pipevol up` and `pipevol down`.

use std::env::current_exe;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use pipevol::block_on;
use pipevol::cluster::{ClusterOptions, LocalCluster};
use pipevol_api::{AttachRequest, CreateVolumeRequest, DEFAULT_REPLICA_COUNT, NodeRole};
use tokio::time::timeout;

use super::Context;
use crate::signals::listen_for_stop_signal;
use crate::terminal::{format_count, quote_argument, start_spinner};

const DEMO_VOLUME_NAME: &str = "demo";
const DEMO_VOLUME_BYTES: u64 = 1 << 30;
const RESTART_INTERVAL: Duration = Duration::from_secs(2);

/// Start a cluster on this machine
///
/// Each node is a process on a loopback port. In the foreground, the first run creates a volume
/// `demo`, nodes that exit are restarted, and Ctrl-C stops the cluster and keeps its data.
/// A later run keeps the earlier flags, and a higher node count adds nodes.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  pipevol up
  pipevol up --data-dir ./cluster --nodes 5 --controllers 2 --fault-injection --detach
  pipevol up --data-dir ./cluster --detach --only replica-2")]
pub struct UpArguments {
    /// Directory of the configs, logs and data [default: ~/.pipevol]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Number of replica nodes [default: 3]
    #[arg(long, value_name = "N")]
    nodes: Option<usize>,
    /// Number of controller nodes [default: 1]
    #[arg(long, value_name = "N")]
    controllers: Option<usize>,
    /// Number of managers; more than one requires --etcd [default: 1]
    #[arg(long, value_name = "N")]
    managers: Option<usize>,
    /// Keep the metadata in this etcd cluster instead of the embedded store
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    etcd: Option<Vec<String>>,
    /// Return once the nodes are ready, and leave them running
    #[arg(long)]
    detach: bool,
    /// Allow `pipevol fault set`
    #[arg(long)]
    fault_injection: bool,
    /// Encrypt the traffic between nodes, as between separate hosts
    #[arg(long)]
    encrypt_loopback: bool,
    /// Start only these nodes
    #[arg(long, value_name = "NODE,...", value_delimiter = ',')]
    only: Option<Vec<String>>,
}

/// Stop the cluster on this machine and keep its data
#[derive(clap::Args)]
#[command(after_help = "Example:\n  pipevol down --data-dir ./cluster")]
pub struct DownArguments {
    /// Directory that `pipevol up` used [default: ~/.pipevol]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

pub fn run_up(arguments: UpArguments, context: &Context) -> Result<()> {
    let directory = context.select_data_dir(arguments.data_dir.as_deref())?;
    let creates_demo = !LocalCluster::exists(&directory) && arguments.only.is_none();
    let mut adds_flag = false;
    let cluster = LocalCluster::configure(&directory, current_exe()?, |earlier| {
        adds_flag = arguments.fault_injection && !earlier.has_fault_injection
            || arguments.encrypt_loopback && !earlier.encrypts_loopback;
        ClusterOptions {
            replica_count: arguments.nodes.unwrap_or(earlier.replica_count),
            controller_count: arguments.controllers.unwrap_or(earlier.controller_count),
            manager_count: arguments.managers.unwrap_or(earlier.manager_count),
            etcd_endpoints: arguments.etcd.unwrap_or(earlier.etcd_endpoints),
            has_fault_injection: arguments.fault_injection || earlier.has_fault_injection,
            encrypts_loopback: arguments.encrypt_loopback || earlier.encrypts_loopback,
            ..earlier
        }
    })?;
    let replicas = cluster.list_node_names(NodeRole::Replica);
    if adds_flag && replicas.iter().any(|name| cluster.get_pid(name).is_some()) {
        eprintln!(
            "Running nodes get --fault-injection and --encrypt-loopback only after `pipevol down` \
             and `pipevol up`."
        );
    }
    let list_all_names = || cluster.list_nodes().iter().map(|node| node.name.clone()).collect();
    let names = arguments.only.unwrap_or_else(list_all_names);
    names.iter().try_for_each(|name| cluster.get_node(name).map(drop))?;
    if arguments.detach {
        start_nodes(&cluster, names)?;
        return print_cluster(&cluster, context);
    }

    let stop_signal = listen_for_stop_signal()?;
    cluster.register_supervisor()?;
    let result = start_nodes(&cluster, names).and_then(|names| {
        if creates_demo {
            block_on(create_demo_volume(&cluster))?;
        }
        print_cluster(&cluster, context)?;
        if !context.json {
            print_demo_volume(&cluster)?;
        }
        eprintln!("\nPress Ctrl-C to stop the cluster. Its data is kept.");
        supervise_nodes(&cluster, &names, stop_signal);
        Ok(())
    });
    eprintln!("Stopping the cluster");
    result.and(cluster.stop())
}

pub fn run_down(arguments: DownArguments, context: &Context) -> Result<()> {
    let directory = context.select_data_dir(arguments.data_dir.as_deref())?;
    let cluster = LocalCluster::open(&directory, current_exe()?)?;
    let spinner = start_spinner("Stopping the cluster");
    cluster.stop_supervisor()?;
    cluster.stop()?;
    drop(spinner);
    context.print_message(&format!("Stopped the cluster in {}", directory.display()))
}

/// Returns `names` without the nodes that were removed from the cluster.
fn start_nodes(cluster: &LocalCluster, mut names: Vec<String>) -> Result<Vec<String>> {
    let spinner = start_spinner("Starting the nodes");
    cluster.start_nodes(&names)?;
    spinner.set_message("Waiting for the nodes to register");
    let removed_names = cluster.wait_for_registration()?;
    drop(spinner);
    for name in names.extract_if(.., |name| removed_names.contains(name)) {
        cluster.stop_node(&name)?;
        eprintln!(
            "{name} was removed from the cluster and stays stopped. To add it as a new node, \
             move {} away and run `pipevol up` again.",
            cluster.get_data_dir(&name).display()
        );
    }
    for name in &names {
        let log_path = cluster.get_log_path(name);
        ensure!(cluster.get_pid(name).is_some(), "{name} exited; see {}", log_path.display());
    }
    Ok(names)
}

fn print_cluster(cluster: &LocalCluster, context: &Context) -> Result<()> {
    let config_path = cluster.get_client_config_path();
    let result = serde_json::json!({ "data_dir": cluster.get_directory(), "config": config_path });
    context.print_result(&result, |_| {
        let counts = NodeRole::ALL.map(|role| {
            let names = cluster.list_node_names(role);
            let running_count = names.iter().filter_map(|name| cluster.get_pid(name)).count();
            format_count(running_count, &format!("{role} node"))
        });
        println!("Running in {}: {}", cluster.get_directory().display(), counts.join(", "));
        let selected_path = context.get_client_config_path().ok();
        if selected_path.and_then(|path| path.canonicalize().ok()).as_ref() != Some(&config_path) {
            println!("\nSelect this cluster for other commands:");
            println!("  export PIPEVOL_CONFIG={}", quote_argument(config_path.display()));
        }
    })
}

async fn create_demo_volume(cluster: &LocalCluster) -> Result<()> {
    let _spinner = start_spinner(format!("Creating volume {DEMO_VOLUME_NAME}"));
    let client = cluster.create_client()?;
    let replica_count = cluster.get_options().replica_count.min(DEFAULT_REPLICA_COUNT.into());
    let request = CreateVolumeRequest {
        name: DEMO_VOLUME_NAME.into(),
        size_bytes: DEMO_VOLUME_BYTES,
        replica_count: Some(replica_count.try_into()?),
        ..CreateVolumeRequest::default()
    };
    client.create_volume(&request).await?;
    client.attach_volume(DEMO_VOLUME_NAME, &AttachRequest::default()).await?;
    Ok(())
}

/// Prints nothing once the volume is deleted or detached.
fn print_demo_volume(cluster: &LocalCluster) -> Result<()> {
    let volume = block_on(cluster.create_client()?.get_volume(DEMO_VOLUME_NAME));
    if let Some(uri) = volume.ok().and_then(|volume| volume.uri) {
        println!(
            "\nVolume {DEMO_VOLUME_NAME} is attached at:\n  {uri}\n\nTry it (this writes to it):"
        );
        println!(
            "  fio --name=demo --ioengine=nbd --uri={} --rw=randwrite --bs=4k --iodepth=64 \
             --size=256M --verify=crc32c --verify_state_save=0",
            quote_argument(uri)
        );
    }
    Ok(())
}

fn supervise_nodes(cluster: &LocalCluster, names: &[String], stop_signal: impl Future) {
    let mut stop_signal = pin!(stop_signal);
    while block_on(async { timeout(RESTART_INTERVAL, &mut stop_signal).await }).is_err() {
        let exited: Vec<_> = names.iter().filter(|name| cluster.get_pid(name).is_none()).collect();
        for name in &exited {
            eprintln!(
                "Restarting {name}, which exited; see {}",
                cluster.get_log_path(name).display()
            );
        }
        if let Err(error) = cluster.start_nodes(&exited) {
            eprintln!("error: {error:#}");
        }
    }
}
