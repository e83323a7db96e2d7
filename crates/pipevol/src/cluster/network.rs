//! Network faults between the nodes of a local cluster, without root.
//!
//! Other nodes reach a node through its proxy. All of them connect from 127.0.0.1, so the proxy
//! identifies the source of a connection by the process that holds the socket.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use super::LocalCluster;
use super::process::Process;

const BUFFER_BYTES: usize = 256 << 10;
/// A read of `/proc/net/tcp` can miss a row while other connections open and close.
const LOOKUP_ATTEMPT_COUNT: usize = 3;

/// Node indexes of a sender and a receiver.
type Direction = (usize, usize);

/// The methods panic on a name that is not a node of the cluster.
pub struct Network {
    shared: Arc<Shared>,
    _runtime: Runtime,
}

struct Shared {
    node_names: Vec<String>,
    pid_paths: Vec<PathBuf>,
    faults: watch::Sender<Faults>,
}

#[derive(Default)]
struct Faults {
    cuts: BTreeSet<Direction>,
    /// The open connections, in the order of their dials, each from its client to its server. A reset removes one.
    connections: BTreeMap<u64, Direction>,
    dial_count: u64,
}

impl Network {
    pub(super) fn start(cluster: &LocalCluster) -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_io().build()?;
        let nodes = cluster.list_nodes();
        let shared = Arc::new(Shared {
            node_names: nodes.iter().map(|node| node.name.clone()).collect(),
            pid_paths: nodes.iter().map(|node| cluster.get_pid_path(&node.name)).collect(),
            faults: watch::Sender::default(),
        });
        for (index, node) in nodes.iter().enumerate() {
            let Some(proxy_address) = node.proxy_address else { continue };
            let listener = runtime
                .block_on(TcpListener::bind(proxy_address))
                .with_context(|| format!("cannot listen on {proxy_address}"))?;
            runtime.spawn(serve_proxy(shared.clone(), listener, index, node.address));
        }
        Ok(Self { shared, _runtime: runtime })
    }

    /// Stops delivery in both directions.
    pub fn cut(&self, first: &str, second: &str) {
        let directions = self.list_directions(first, second);
        self.shared.faults.send_modify(|faults| faults.cuts.extend(directions));
    }

    /// Stops delivery from `sender` to `receiver`. Neither sees an error, and as with TCP
    /// retransmission, the bytes arrive after [`Self::heal`] unless the connection is reset.
    pub fn cut_one_way(&self, sender: &str, receiver: &str) {
        let [direction, _] = self.list_directions(sender, receiver);
        self.shared.faults.send_modify(|faults| faults.cuts.extend([direction]));
    }

    /// Cuts `node` off from every other node.
    pub fn isolate(&self, node: &str) {
        self.shared.node_names.iter().for_each(|other| self.cut(node, other));
    }

    /// Aborts the open connections between two nodes, and discards their undelivered bytes.
    pub fn reset(&self, first: &str, second: &str) {
        let directions = self.list_directions(first, second);
        self.shared.faults.send_modify(|faults| {
            faults.connections.retain(|_, direction| !directions.contains(direction));
        });
    }

    /// As [`Self::reset`], for only the newest connection from `client` to `server`.
    pub fn reset_newest_connection(&self, client: &str, server: &str) {
        let [direction, _] = self.list_directions(client, server);
        self.shared.faults.send_modify(|Faults { connections, .. }| {
            let newest = connections.iter().rfind(|(_, other)| **other == direction);
            let id = *newest.unwrap_or_else(|| panic!("{client} has no connection to {server}")).0;
            connections.remove(&id);
        });
    }

    /// Ends every cut.
    pub fn heal(&self) {
        self.shared.faults.send_modify(|faults| faults.cuts.clear());
    }

    fn list_directions(&self, first: &str, second: &str) -> [Direction; 2] {
        let [first, second] = [first, second].map(|name| {
            let index = self.shared.node_names.iter().position(|candidate| candidate == name);
            index.unwrap_or_else(|| panic!("the cluster has no node {name:?}"))
        });
        [(first, second), (second, first)]
    }
}

async fn serve_proxy(shared: Arc<Shared>, listener: TcpListener, index: usize, target: SocketAddr) {
    while let Ok((mut client, _)) = listener.accept().await {
        let shared = shared.clone();
        tokio::spawn(async move {
            if relay_connection(&shared, &mut client, index, target).await.is_err() {
                // Closing then sends a reset. If the option fails, the connection is already gone.
                let _ = client.set_zero_linger();
            }
        });
    }
}

async fn relay_connection(
    shared: &Arc<Shared>,
    client: &mut TcpStream,
    target_index: usize,
    target: SocketAddr,
) -> io::Result<()> {
    let ports = (client.peer_addr()?.port(), client.local_addr()?.port());
    let lookup_shared = shared.clone();
    let source_index = tokio::task::spawn_blocking(move || find_source(&lookup_shared, ports));
    let source_index = source_index.await?.ok_or(io::ErrorKind::NotFound)?;
    let (forward, backward) = ((source_index, target_index), (target_index, source_index));

    let mut faults = shared.faults.subscribe();
    let mut id = 0;
    shared.faults.send_modify(|faults| {
        faults.dial_count += 1;
        id = faults.dial_count;
        faults.connections.insert(id, forward);
    });
    let is_reset = |faults: &Faults| !faults.connections.contains_key(&id);
    let relay = async {
        wait_for_delivery(shared, forward).await;
        let mut server = TcpStream::connect(target).await?;
        server.set_nodelay(true)?;
        client.set_nodelay(true)?;
        let ((client_reader, client_writer), (server_reader, server_writer)) =
            (client.split(), server.split());
        tokio::try_join!(
            relay_bytes(shared, forward, client_reader, server_writer),
            relay_bytes(shared, backward, server_reader, client_writer),
        )?;
        Ok(())
    };
    let result = tokio::select! {
        biased;
        _ = faults.wait_for(is_reset) => Err(io::ErrorKind::ConnectionReset.into()),
        result = relay => result,
    };
    shared.faults.send_modify(|faults| _ = faults.connections.remove(&id));
    result
}

async fn relay_bytes(
    shared: &Shared,
    direction: Direction,
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    loop {
        buffer.clear();
        let result = reader.read_buf(&mut buffer).await;
        // A cut also hides the sender's close or reset from the receiver.
        wait_for_delivery(shared, direction).await;
        match result? {
            0 => return writer.shutdown().await,
            _ => writer.write_all(&buffer).await?,
        }
    }
}

async fn wait_for_delivery(shared: &Shared, direction: Direction) {
    let mut faults = shared.faults.subscribe();
    let result = faults.wait_for(|faults| !faults.cuts.contains(&direction)).await;
    result.expect("`shared` holds the sender");
}

/// Returns the index of the node whose socket connects `ports.0` to `ports.1`.
fn find_source(shared: &Shared, ports: (u16, u16)) -> Option<usize> {
    let inode = (0..LOOKUP_ATTEMPT_COUNT).find_map(|_| find_socket_inode(ports))?;
    shared.pid_paths.iter().position(|path| {
        Process::load(path).ok().flatten().is_some_and(|process| process.has_socket(inode))
    })
}

fn find_socket_inode((local_port, remote_port): (u16, u16)) -> Option<u64> {
    let table = std::fs::read_to_string("/proc/net/tcp").ok()?;
    let [local, remote] = [local_port, remote_port].map(|port| format!(":{port:04X}"));
    table.lines().find_map(|row| {
        let mut columns = row.split_ascii_whitespace();
        let is_match = columns.nth(1)?.ends_with(&local) && columns.next()?.ends_with(&remote);
        // A row in TIME_WAIT has inode 0.
        is_match.then(|| columns.nth(6)?.parse().ok())?.filter(|inode| *inode != 0)
    })
}
