//! `pipevol volume map`, `unmap` and `devices`, and `pipevol mapper`.

use std::net::{SocketAddr, UdpSocket};
use std::path::PathBuf;

use anyhow::{Context as _, Result, bail};
use pipevol::units::format_size;
use pipevol_api::{AttachRequest, Client, ErrorCode, NodeInfo, NodeRole, NodeState};
use pipevol_mapping::{DEFAULT_SOCKET_PATH, Device, Health, MapRequest, MapperClient};

use super::Context;
use super::daemon::{LogArguments, become_io_flusher};
use crate::terminal::{Table, show_progress};

#[derive(clap::Args)]
pub struct MapperSocket {
    /// Socket of this host's mapper service
    #[arg(long, value_name = "PATH", env = "PIPEVOL_MAPPER_SOCKET")]
    #[arg(default_value = DEFAULT_SOCKET_PATH)]
    mapper_socket: PathBuf,
}

impl MapperSocket {
    pub fn create_client(&self) -> MapperClient {
        MapperClient::new(&self.mapper_socket)
    }
}

/// Run the service that creates this host's block devices, reconnects them and resizes them
///
/// It needs root and the kernel module nbd. The devices keep working while it restarts.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  pipevol mapper --log-format json")]
pub struct MapperArguments {
    #[command(flatten)]
    socket: MapperSocket,
    #[command(flatten)]
    log: LogArguments,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Attach a volume on this host, and print the path of its block device
    #[command(after_help = "Example:\n  mkfs.ext4 -b 4096 \"$(pipevol volume map db)\"")]
    Map {
        name: String,
        /// Controller node on this host [default: the one that has an address of this host]
        #[arg(long)]
        node: Option<String>,
        /// Take the volume from another controller node, reachable or not
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        socket: MapperSocket,
    },
    /// Remove a volume's block device unless it is in use, and detach the volume
    #[command(after_help = "Example:\n  pipevol volume unmap db")]
    Unmap {
        name: String,
        #[command(flatten)]
        socket: MapperSocket,
    },
    /// List the volumes that are mapped on this host, and the state of their devices
    #[command(after_help = "Example:\n  pipevol volume devices --json")]
    Devices {
        #[command(flatten)]
        socket: MapperSocket,
    },
}

pub fn run_mapper(arguments: MapperArguments) -> Result<()> {
    arguments.log.run_with_logging(|| {
        tracing::info!(version = env!("CARGO_PKG_VERSION"), "starting");
        become_io_flusher()?;
        let Err(error) = pipevol_mapping::run_mapper(&arguments.socket.mapper_socket);
        Err(error).context("the mapper cannot run")
    })
}

pub async fn run(command: Command, client: &Client, context: &Context) -> Result<()> {
    match command {
        Command::Map { name, node, force, socket } => {
            let request = AttachRequest { node, force, ..AttachRequest::default() };
            let mapper = socket.create_client();
            let mapping = map_volume(&name, request, &mapper, client);
            let device = show_progress(format!("Mapping {name}"), mapping).await?;
            context.print_change(&device, &device.path.to_string_lossy())
        }
        Command::Unmap { name, socket } => {
            let mapper = socket.create_client();
            let unmapping = unmap_volume(&name, &mapper, client);
            context.print_message(&show_progress(format!("Unmapping {name}"), unmapping).await?)
        }
        Command::Devices { socket } => {
            let devices = socket.create_client().list_devices().await?;
            context.print_result(devices.as_slice(), print_devices)
        }
    }
}

async fn map_volume(
    name: &str,
    mut request: AttachRequest,
    mapper: &MapperClient,
    client: &Client,
) -> Result<Device> {
    // Without a mapper, nothing must be attached.
    mapper.list_devices().await?;
    let (volume, nodes) = (client.get_volume(name).await?, client.list_nodes().await?);
    request.node = Some(choose_local_node(&nodes, request.node.as_deref(), &volume.controller)?);
    let attachment = client.attach_volume(name, &request).await?;
    let request = MapRequest { uri: attachment.uri, export_id: attachment.export_id };
    let result = mapper.map_export(&request).await;
    result.with_context(|| format!("volume {name} is attached, but not mapped"))
}

/// Prefers `current`, the volume's controller node.
fn choose_local_node(nodes: &[NodeInfo], requested: Option<&str>, current: &str) -> Result<String> {
    let candidates = nodes.iter().filter(|node| {
        node.role == NodeRole::Controller
            && requested.is_none_or(|name| name == node.name)
            && is_local_address(node.address)
    });
    let node = candidates.max_by_key(|node| (node.name == current, node.state == NodeState::Up));
    match (node, requested) {
        (Some(node), _) => Ok(node.name.clone()),
        (None, Some(name)) => bail!("node {name} is not a controller node on this host"),
        (None, None) => bail!(
            "no controller node has an address of this host; add one with `pipevol node join --role \
             controller`"
        ),
    }
}

/// The route to an address of this host has that address as its source. No packet is sent.
fn is_local_address(address: SocketAddr) -> bool {
    let find_source = || {
        let socket = UdpSocket::bind(if address.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
        socket.connect(address).and_then(|()| socket.local_addr())
    };
    address.ip().is_loopback() || find_source().is_ok_and(|source| source.ip() == address.ip())
}

/// Removes the device even if no manager answers, or if the volume was deleted.
async fn unmap_volume(name: &str, mapper: &MapperClient, client: &Client) -> Result<String> {
    let (devices, volume) = (mapper.list_devices().await?, client.get_volume(name).await);
    // `name` can be an alias, and a recovery can rename a volume without its export.
    let device_name = volume.as_ref().map_or(name, |volume| {
        let device = devices.iter().find(|device| device.volume == volume.id);
        device.map_or(&volume.name, |device| &device.name)
    });
    let device = mapper.unmap_device(device_name).await?;
    let volume = match volume {
        Err(error) if error.code == ErrorCode::NotFound && device.is_some() => Ok(None),
        result => result.map(Some),
    };
    let Some(Device { path, volume: mapped_volume, export_id, .. }) = device else {
        return Ok(volume.map(|_| format!("Volume {name} is not mapped on this host"))?);
    };
    let detach = async {
        // A later export, or a later volume with the same name, has another client.
        match volume?.filter(|volume| volume.id == mapped_volume) {
            Some(_) => client.detach_export(name, export_id).await,
            None => Ok(()),
        }
    };
    let path = path.display();
    detach
        .await
        .with_context(|| format!("{path} is removed, but volume {name} may still be attached"))?;
    Ok(format!("Unmapped volume {name} from {path}"))
}

fn print_devices(devices: &[Device]) {
    let mut table = Table::new(&["NAME", "DEVICE", "SIZE", "STATE"]);
    for device in devices {
        let state = match &device.health {
            Health::Connected => "connected".into(),
            Health::Reconnecting { reason } => format!("reconnecting: {reason}"),
            Health::Failed { reason } => format!("failed: {reason}"),
        };
        let path = device.path.display().to_string();
        table.add_row([device.name.clone(), path, format_size(device.size_bytes), state]);
    }
    table.print();
}
