//! Exports on each kind of socket, and the controller's end of their connections.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use pipevol::cluster::{PortReservation, reserve_ports};
use pipevol_bench::{Command, CommandKind, Transport};

use super::{REPLICAS, TestCluster, WAIT_TIMEOUT, wait_until};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExportKind {
    Unix,
    Tcp,
    Tls,
    VhostUser,
}

impl ExportKind {
    pub const ALL: [Self; 4] = [Self::Unix, Self::Tcp, Self::Tls, Self::VhostUser];
    pub const NBD: [Self; 3] = [Self::Unix, Self::Tcp, Self::Tls];
}

pub struct TestExport<'a> {
    cluster: &'a TestCluster,
    pub name: String,
    pub uri: String,
    /// Keeps the port of a TCP export while its controller is down.
    _ports: Vec<PortReservation>,
}

impl TestCluster {
    /// Creates and attaches a 16 MiB volume with two shards, which is named after `kind`.
    pub fn create_export(&self, kind: ExportKind) -> TestExport<'_> {
        self.create_export_with_flags(kind, "--multi-connection")
    }

    pub fn create_export_with_flags(&self, kind: ExportKind, attach_flags: &str) -> TestExport<'_> {
        let (name, ports) = (format!("{kind:?}").to_lowercase(), reserve_ports(1).unwrap());
        let kind_flags = match kind {
            ExportKind::Unix => String::new(),
            ExportKind::Tcp => format!("--listen {}", ports[0].address),
            ExportKind::Tls => format!("--listen {} --tls-dir tls", ports[0].address),
            ExportKind::VhostUser => "--frontend vhost-user-blk".into(),
        };
        self.run_command(&format!("volume create {name} --size 16M --shards 2"));
        let mut uri =
            self.run_command(&format!("volume attach {name} {kind_flags} {attach_flags}"));
        if kind == ExportKind::Tls {
            uri += &format!("?tls-certificates={}/tls", self.get_directory().display());
        }
        TestExport { cluster: self, name, uri, _ports: ports }
    }

    /// Sets the faults of all three replica nodes.
    pub fn set_disk_faults(&self, flags: &str) {
        for node in REPLICAS {
            self.run_command(&format!("fault set {node} {flags}"));
        }
    }

    /// Returns once every thread of `node` has stopped.
    pub fn pause_and_wait(&self, node: &str) {
        self.pause_node(node).unwrap();
        let directory = format!("/proc/{}/task", self.get_pid(node).unwrap());
        for thread in fs::read_dir(directory).unwrap().flatten() {
            wait_until(
                || fs::read_to_string(thread.path().join("stat")).ok(),
                |status| status.as_ref().is_none_or(|status| status.contains(") T ")),
            );
        }
    }
}

/// The inode of a socket of the controller.
pub struct ServerSocket(String);

impl TestExport<'_> {
    pub fn get_port(&self) -> Option<u16> {
        self.uri.split('/').nth(2)?.rsplit_once(':')?.1.parse().ok()
    }

    pub fn connect_client(&self) -> PipelinedClient {
        PipelinedClient(pipevol_bench::connect(&self.uri).unwrap())
    }

    /// Also returns the controller's end of the connection that `connect` makes.
    pub fn track_connection<T>(&self, connect: impl FnOnce() -> T) -> (T, ServerSocket) {
        let earlier_inodes = self.list_controller_sockets();
        let client = connect();
        let (table, address_column, inode_column, address) = match self.get_port() {
            Some(port) => ("/proc/net/tcp", 1, 9, format!(":{port:04X}")),
            None => ("/proc/net/unix", 7, 6, self.uri.rsplit('/').next().unwrap().into()),
        };
        let find_inode = || {
            let inodes = &self.list_controller_sockets() - &earlier_inodes;
            fs::read_to_string(table).unwrap().lines().find_map(|row| {
                let columns = Vec::from_iter(row.split_whitespace());
                columns.get(address_column).filter(|column| column.ends_with(&address))?;
                inodes.get(columns[inode_column]).cloned()
            })
        };
        (client, ServerSocket(wait_until(find_inode, Option::is_some).unwrap()))
    }

    /// The controller closes a socket after it has finished or dropped all of its requests.
    pub fn wait_for_close(&self, socket: ServerSocket) {
        wait_until(|| self.list_controller_sockets(), |inodes| !inodes.contains(&socket.0));
    }

    fn list_controller_sockets(&self) -> BTreeSet<String> {
        let directory = format!("/proc/{}/fd", self.cluster.get_pid("controller-1").unwrap());
        let parse_inode = |entry: fs::DirEntry| {
            let target = entry.path().read_link().ok()?;
            Some(target.to_str()?.strip_prefix("socket:[")?.trim_end_matches(']').into())
        };
        fs::read_dir(directory).unwrap().flatten().filter_map(parse_inode).collect()
    }
}

/// Dropping it with outstanding requests closes the connection without a disconnect request.
pub struct PipelinedClient(pub Box<dyn Transport<()>>);

impl PipelinedClient {
    pub fn queue_write(&mut self, offset: u64, length: u32, byte: u8) {
        self.0.submit_command(Command::new(CommandKind::Write, offset, length), ()).fill(byte);
    }

    /// Sends as many of the queued requests as the socket accepts.
    pub fn send_requests(&mut self) {
        self.0.transfer_data(Duration::ZERO).unwrap();
    }

    /// Returns whether the request succeeded.
    #[track_caller]
    pub fn wait_for_completion(&mut self) -> bool {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        loop {
            if let Some(completion) = self.0.poll_completion().unwrap() {
                return completion.result.is_ok();
            }
            let timeout = deadline.checked_duration_since(Instant::now());
            self.0
                .transfer_data(timeout.expect("no request completed within WAIT_TIMEOUT"))
                .unwrap();
        }
    }
}

impl Drop for PipelinedClient {
    /// A duplicate of the descriptor, as in a child that another test is starting, would delay the close.
    fn drop(&mut self) {
        if let Some(socket) = self.0.get_socket() {
            // This fails only if the connection is already closed.
            let _ = rustix::net::shutdown(socket, rustix::net::Shutdown::Both);
        }
    }
}
