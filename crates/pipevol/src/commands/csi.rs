//! `pipevol csi` and `pipevol node plugin-config`.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use pipevol_api::{Client, ClientConfig, save_config, validate_name};
use pipevol_csi::{PluginConfig, run_plugin};
use pipevol_files::bind_private_socket;

use super::Context;
use super::daemon::LogArguments;
use super::mapping::MapperSocket;
use crate::signals::listen_for_stop_signal;

/// Run the CSI plugin for Kubernetes or Nomad
///
/// With an administrator's config it serves the controller service, and with --node the node service
/// too. With a config from `pipevol node plugin-config` it serves only the node service.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  pipevol csi --endpoint unix:///csi/csi.sock --config client.toml
  pipevol csi --endpoint unix:///csi/csi.sock --config /etc/pipevol/csi.toml")]
pub struct Arguments {
    /// Socket on which the plugin listens
    #[arg(long, value_name = "unix://PATH", env = "CSI_ENDPOINT", value_parser = parse_endpoint)]
    endpoint: PathBuf,
    /// Controller node on this host [default: that of the plugin's config]
    #[arg(long)]
    node: Option<String>,
    #[command(flatten)]
    socket: MapperSocket,
    #[command(flatten)]
    log: LogArguments,
}

fn parse_endpoint(text: &str) -> Result<PathBuf> {
    let path = text.strip_prefix("unix://").filter(|path| !path.is_empty());
    path.map(PathBuf::from).context("expected unix://PATH, such as unix:///csi/csi.sock")
}

pub fn run(Arguments { endpoint, node, socket, log }: Arguments, context: &Context) -> Result<()> {
    log.run_with_logging(|| {
        let config = context.load_client_config()?;
        let plugin_node = config.token.find_plugin_node();
        if let Some((node, plugin_node)) = node.as_ref().zip(plugin_node.as_ref()) {
            ensure!(
                node == plugin_node,
                "--node is {node:?}, but the config is for node {plugin_node}"
            );
        }
        let has_controller_service = plugin_node.is_none();
        let node = node.or(plugin_node);
        node.iter().try_for_each(|node| validate_name("node", node))?;
        let shutdown = listen_for_stop_signal()?;
        let listener = bind_private_socket(&endpoint)
            .with_context(|| format!("cannot listen on {endpoint:?}"))?;
        listener.set_nonblocking(true)?;
        tracing::info!(
            ?endpoint,
            ?node,
            has_controller_service,
            version = env!("CARGO_PKG_VERSION"),
            "listening"
        );
        let node = node.map(|node| (node, socket.create_client()));
        let config = PluginConfig { client: Client::new(&config)?, has_controller_service, node };
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        runtime.block_on(async { Ok(run_plugin(config, listener.try_into()?, shutdown).await?) })
    })
}

pub async fn write_plugin_config(
    node: &str,
    path: &Path,
    client: &Client,
    context: &Context,
) -> Result<()> {
    let ClientConfig { managers, .. } = context.load_client_config()?;
    ensure!(!path.try_exists()?, "{path:?} already exists; delete it, or choose another --output");
    let credential = client.create_plugin_credential(node).await?;
    save_config(
        path,
        &ClientConfig {
            managers,
            token: credential.token,
            tls_credential: Some(credential.tls_credential),
        },
    )?;
    context.print_message(&format!(
        "Wrote the config of the CSI plugin on node {node} to {}",
        path.display()
    ))
}
