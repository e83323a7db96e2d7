//! Waits until started nodes are ready, and explains why one is not.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::net::TcpStream;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Error, Result, anyhow, ensure};
use pipevol_api::{Client, NodeInfo, NodeRole, NodeState, load_config};

use super::process::{POLL_INTERVAL, Process};
use super::{DEFINITION_FILE_NAME, LocalCluster, Node};
use crate::block_on;

const START_TIMEOUT: Duration = Duration::from_secs(60);
/// The kernel closes the sockets of an io_uring instance shortly after its process has exited.
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(3);
const LOG_TAIL_BYTES: u64 = 64 << 10;
const ERROR_LOG_LINE_COUNT: usize = 5;

impl LocalCluster {
    /// Waits until the managers list every running node, unless no manager is running. Returns the
    /// nodes that cannot register because they were removed from the cluster.
    pub fn wait_for_registration(&self) -> Result<Vec<String>> {
        let mut pending = Vec::new();
        for node in self.list_nodes() {
            let process = self.find_process(&node.name)?;
            let process = process.filter(|process| !process.is_paused() && !process.is_exiting());
            pending.extend(process.map(|process| (node, process)));
        }
        let mut removed_names = Vec::new();
        if !pending.iter().any(|(node, _)| node.role == NodeRole::Manager) {
            return Ok(removed_names);
        }
        let client = self.create_client()?;
        let mut listed: Vec<NodeInfo> = Vec::new();
        for (node, process) in pending {
            self.wait_for_node(node, &process, "register with a manager", || {
                let is_registered = |info: &NodeInfo| {
                    info.name == node.name
                        && info.pid == process.pid
                        && (info.state != NodeState::Down || info.refusal.is_some())
                };
                if !listed.iter().any(is_registered) {
                    listed = block_on(client.list_nodes())?;
                }
                if listed.iter().all(|info| info.name != node.name) && self.is_removed(node)? {
                    removed_names.push(node.name.clone());
                    return Ok(true);
                }
                Ok(listed.iter().any(is_registered))
            })?;
            let info = listed.iter().find(|info| info.name == node.name);
            if let Some(refusal) = info.and_then(|info| info.refusal.as_ref()) {
                return Err(anyhow!("{refusal}"));
            }
        }
        Ok(removed_names)
    }

    pub fn read_log_tail(&self, name: &str, line_count: usize) -> io::Result<String> {
        let mut log = File::open(self.get_log_path(name))?;
        log.seek(SeekFrom::Start(log.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
        let mut bytes = Vec::new();
        log.take(LOG_TAIL_BYTES).read_to_end(&mut bytes)?;
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<&str> = text.lines().collect();
        Ok(lines[lines.len().saturating_sub(line_count)..].join("\n"))
    }

    pub(super) fn wait_for_free_port(&self, node: &Node) -> Result<()> {
        let deadline = Instant::now() + PORT_RELEASE_TIMEOUT;
        // A listener whose backlog is full lets the connection time out.
        while !connect_to_node(node).is_err_and(|error| error.kind() != io::ErrorKind::TimedOut) {
            ensure!(
                Instant::now() < deadline,
                "another process listens on {}, the address of {}; stop that process, or change \
                 the address in {}",
                node.address,
                node.name,
                self.directory.join(DEFINITION_FILE_NAME).display()
            );
            sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    pub(super) fn wait_for_listener(&self, node: &Node, process: &Process) -> Result<()> {
        self.wait_for_node(
            node,
            process,
            "accept connections",
            || Ok(connect_to_node(node).is_ok()),
        )
    }

    /// An error of `is_ready` counts as not ready, since a leader election causes one.
    fn wait_for_node(
        &self,
        node: &Node,
        process: &Process,
        goal: &str,
        mut is_ready: impl FnMut() -> Result<bool>,
    ) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        loop {
            let cause = match is_ready() {
                Ok(true) => return Ok(()),
                Ok(false) => String::new(),
                Err(error) => format!(" ({error:#})"),
            };
            if process.has_exited() {
                return Err(self.describe_failure(node, "exited during startup"));
            }
            if Instant::now() >= deadline {
                let failure = format!("did not {goal} within {START_TIMEOUT:?}{cause}");
                return Err(self.describe_failure(node, &failure));
            }
            sleep(POLL_INTERVAL);
        }
    }

    fn is_removed(&self, node: &Node) -> Result<bool> {
        if node.role == NodeRole::Manager {
            return Ok(false);
        }
        let client = Client::new(&load_config(&self.get_credential_path(&node.name))?)?;
        Ok(block_on(client.is_credential_revoked()))
    }

    fn describe_failure(&self, node: &Node, failure: &str) -> Error {
        let tail = self.read_log_tail(&node.name, ERROR_LOG_LINE_COUNT);
        let tail = tail.unwrap_or_else(|error| format!("(cannot read the log: {error})"));
        let log_path = self.get_log_path(&node.name);
        anyhow!("{} {failure}; {} ends with:\n{tail}", node.name, log_path.display())
    }
}

fn connect_to_node(node: &Node) -> io::Result<TcpStream> {
    TcpStream::connect_timeout(&node.address, Duration::from_secs(1))
}
