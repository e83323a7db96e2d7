//! Starts, stops and signals the processes of a local cluster.

use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use pipevol_api::NodeRole;
use rustix::process::Signal;

use super::process::Process;
use super::{LocalCluster, Node, lock_directory};

/// How long a process gets to exit after each of SIGTERM and SIGKILL, or to stop after SIGSTOP.
const STOP_TIMEOUT: Duration = Duration::from_secs(20);

impl LocalCluster {
    /// Starts every node that is not running, and waits until the cluster accepts commands.
    pub fn start(&self) -> Result<()> {
        let names: Vec<&str> = self.list_nodes().iter().map(|node| node.name.as_str()).collect();
        self.start_nodes(&names)?;
        self.wait_for_registration().map(drop)
    }

    /// Starts those of `names` that are not running, and waits until they accept connections.
    /// This needs no manager.
    pub fn start_nodes(&self, names: &[impl AsRef<str>]) -> Result<()> {
        let nodes = names.iter().map(|name| self.get_node(name.as_ref()));
        let nodes = nodes.collect::<Result<Vec<_>>>()?;
        let _lock = lock_directory(&self.directory)?;
        // A controller that started first would evict the replicas that do not listen yet.
        for role in [NodeRole::Manager, NodeRole::Replica, NodeRole::Controller] {
            let mut started = Vec::new();
            for node in nodes.iter().filter(|node| node.role == role) {
                if self.find_process(&node.name)?.is_none_or(|process| process.is_exiting()) {
                    self.kill_node(&node.name)?;
                    self.wait_for_free_port(node)?;
                    started.push((node, self.spawn_node(node)?));
                }
            }
            started.iter().try_for_each(|(node, process)| self.wait_for_listener(node, process))?;
        }
        Ok(())
    }

    /// Resumes and stops every node. Controllers stop first, since they need the others to drain.
    pub fn stop(&self) -> Result<()> {
        let _lock = lock_directory(&self.directory)?;
        for process in self.iter_processes() {
            process.send_signal(Signal::CONT)?;
        }
        let results = [NodeRole::Controller, NodeRole::Replica, NodeRole::Manager]
            .map(|role| self.stop_nodes(&self.list_node_names(role)));
        self.remove_external_sockets();
        results.into_iter().collect()
    }

    /// Sends SIGTERM and waits for the exit. A node that does not exit in time is killed.
    pub fn stop_node(&self, name: &str) -> Result<()> {
        self.stop_nodes(&[name])
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill_node(&self, name: &str) -> Result<()> {
        self.kill_nodes(&[name])
    }

    /// Kills the nodes at once: none of them observes the exit of another.
    pub fn kill_nodes(&self, names: &[impl AsRef<str>]) -> Result<()> {
        let survivors = self.signal_and_wait(names, [Signal::STOP, Signal::KILL])?;
        ensure!(survivors.is_empty(), "{survivors:?} still run {STOP_TIMEOUT:?} after SIGKILL");
        Ok(())
    }

    pub fn kill_all_nodes(&self) -> Result<()> {
        self.kill_nodes(&NodeRole::ALL.map(|role| self.list_node_names(role)).concat())
    }

    /// The other threads of a process run until the one that receives the signal gets a core, so this
    /// waits for the stop.
    pub fn pause_node(&self, name: &str) -> Result<()> {
        let (process, deadline) = (self.get_process(name)?, Instant::now() + STOP_TIMEOUT);
        process.send_signal(Signal::STOP)?;
        while !process.is_paused() && !process.has_exited() {
            ensure!(Instant::now() < deadline, "node {name} did not pause within {STOP_TIMEOUT:?}");
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    pub fn resume_node(&self, name: &str) -> Result<()> {
        self.get_process(name)?.send_signal(Signal::CONT)
    }

    /// `None` unless the node is running or paused.
    pub fn get_pid(&self, name: &str) -> Option<u32> {
        self.get_process(name).ok().map(|process| process.pid)
    }

    /// The user and system time that the running nodes have used.
    pub fn get_cpu_time(&self) -> Duration {
        self.iter_processes().map(|process| process.get_cpu_time()).sum()
    }

    /// Records that this process restarts the nodes, so that [`Self::stop_supervisor`] finds it.
    pub fn register_supervisor(&self) -> Result<()> {
        let _lock = lock_directory(&self.directory)?;
        if let Some(Process { pid, .. }) = Process::load(&self.get_supervisor_path())? {
            bail!("`pipevol up` already runs this cluster as process {pid}; run `pipevol down`");
        }
        Process::identify(std::process::id())?.save(&self.get_supervisor_path())
    }

    /// A supervisor stops the nodes before it exits.
    pub fn stop_supervisor(&self) -> Result<()> {
        let Some(supervisor) = Process::load(&self.get_supervisor_path())? else { return Ok(()) };
        supervisor.send_signal(Signal::TERM)?;
        supervisor.send_signal(Signal::CONT)?;
        if !supervisor.wait_for_exit(Instant::now() + 3 * STOP_TIMEOUT) {
            supervisor.send_signal(Signal::KILL)?;
        }
        Ok(())
    }

    pub(super) fn remove_external_sockets(&self) {
        let root = self.get_socket_root();
        if root.parent() != Some(&self.directory) {
            // The directory may be absent, and a controller replaces a leftover socket.
            let _ = fs::remove_dir_all(root);
        }
    }

    pub(super) fn find_process(&self, name: &str) -> Result<Option<Process>> {
        Process::load(&self.get_pid_path(&self.get_node(name)?.name))
    }

    fn get_process(&self, name: &str) -> Result<Process> {
        self.find_process(name)?.with_context(|| format!("{name} is not running"))
    }

    fn iter_processes(&self) -> impl Iterator<Item = Process> {
        self.list_nodes().iter().flat_map(|node| self.get_process(&node.name))
    }

    fn get_supervisor_path(&self) -> PathBuf {
        self.directory.join("supervisor-pid.toml")
    }

    fn spawn_node(&self, node: &Node) -> Result<Process> {
        self.write_node_config(node)?;
        let log_path = self.get_log_path(&node.name);
        let log = (File::options().create(true).append(true).mode(0o600).open(&log_path))
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let mut command = Command::new(&self.executable);
        command.args([node.role.as_str(), "--config"]).arg(self.get_config_path(&node.name));
        // In its own process group, the node does not receive the terminal's Ctrl-C out of order.
        command.process_group(0).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        if self.is_temporary {
            command.arg("--stop-on-stdin-close").stdin(Stdio::piped());
        }
        let mut child =
            command.spawn().with_context(|| format!("cannot run {}", self.executable.display()))?;
        let result = Process::identify(child.id()).and_then(|process| {
            process.save(&self.get_pid_path(&node.name))?;
            Ok(process)
        });
        if result.is_err() {
            child.kill()?;
        }
        // `wait` would close the pipe.
        let stdin = child.stdin.take();
        std::thread::spawn(move || (child.wait(), stdin));
        result
    }

    fn stop_nodes(&self, names: &[impl AsRef<str>]) -> Result<()> {
        // A paused process handles SIGTERM only once it continues.
        let survivors = self.signal_and_wait(names, [Signal::TERM, Signal::CONT])?;
        for name in &survivors {
            anstream::eprintln!("{name} did not exit within {STOP_TIMEOUT:?}; sending SIGKILL");
        }
        self.kill_nodes(&survivors)
    }

    /// Returns the nodes that still run after [`STOP_TIMEOUT`].
    fn signal_and_wait<'a>(
        &self,
        names: &'a [impl AsRef<str>],
        signals: [Signal; 2],
    ) -> Result<Vec<&'a str>> {
        let mut running = Vec::new();
        for name in names.iter().map(AsRef::as_ref) {
            running.extend(self.find_process(name)?.map(|process| (name, process)));
        }
        for signal in signals {
            running.iter().try_for_each(|(_, process)| process.send_signal(signal))?;
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        running.retain(|(_, process)| !process.wait_for_exit(deadline));
        Ok(running.into_iter().map(|(name, _)| name).collect())
    }
}
