//! The cluster and the clients of a soak, and the checks that end each round.

use std::fs;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use pipevol::block_on;
use pipevol::cluster::ClusterOptions;
use pipevol::units::format_size;
use pipevol_bench::{ClientGroup, Recorder, WorkloadOptions};
use pipevol_protocol::{BLOCK_SIZE, SnapshotId, View, VolumeState};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use super::scenarios::Scenario;
use crate::commands::temporary_volume::{TemporaryVolume, TemporaryVolumeArguments, VOLUME_NAME};

pub const REPLICA_COUNT: usize = 3;
/// The checker's memory can reach twice the volume's size.
const MAX_SIZE_BYTES: u64 = 1 << 30;
/// Covers the longest rebuild delay of a flapping replica and the grace period before a replacement.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Harness {
    /// The clients of the current attachment.
    clients: Option<ClientGroup>,
    pub volume: TemporaryVolume,
    pub recorder: Recorder,
    pub random: SmallRng,
    pub size_bytes: u64,
    /// The only snapshot that exists between rounds.
    pub snapshot: Option<SnapshotId>,
    pub max_latency: Duration,
}

impl Harness {
    pub fn start(arguments: &TemporaryVolumeArguments, size_bytes: u64, seed: u32) -> Result<Self> {
        ensure!(
            (1..=MAX_SIZE_BYTES).contains(&size_bytes),
            "--size must be above 0 and at most {}",
            format_size(MAX_SIZE_BYTES)
        );
        let options = ClusterOptions {
            replica_count: REPLICA_COUNT,
            controller_count: 2,
            has_fault_injection: true,
            has_proxies: true,
            ..Default::default()
        };
        Ok(Self {
            clients: None,
            volume: TemporaryVolume::start(arguments, options, size_bytes)?,
            recorder: Recorder::default(),
            random: SmallRng::seed_from_u64(!u64::from(seed)),
            size_bytes: size_bytes.next_multiple_of(BLOCK_SIZE as u64),
            snapshot: None,
            max_latency: Duration::ZERO,
        })
    }

    /// Starts and ends with a healthy volume.
    pub fn run_round(&mut self, scenario: Scenario) -> Result<()> {
        self.replace_clients()?;
        self.run_scenario(scenario)?;
        self.check_nodes()?;
        // Every node is running, so this only waits until all have registered.
        self.volume.cluster.start()?;
        self.wait_for_progress()?;
        let deadline = Instant::now() + CONVERGENCE_TIMEOUT;
        self.wait_until_healthy(deadline)?;
        self.stop_clients(scenario.restarts_controller())?;
        self.recorder.check_content(&self.volume.attachment.uri, View::Head, self.size_bytes)?;
        self.check_snapshot()?;
        self.recorder.lock_checker().check_all_answered()?;
        loop {
            let report = block_on(self.volume.client.verify_volume(VOLUME_NAME))?;
            ensure!(report.mismatch_count == 0, "the healthy replicas differ: {report:?}");
            // The manager's status can precede an eviction that the round's faults caused.
            if report.replica_count >= REPLICA_COUNT {
                return self.check_nodes();
            }
            self.wait_until_healthy(deadline)?;
        }
    }

    /// Starts a full load on the current attachment, and returns the earlier clients.
    pub fn replace_clients(&mut self) -> Result<Option<ClientGroup>> {
        let clients = self.start_clients(WorkloadOptions::default())?;
        Ok(self.clients.replace(clients))
    }

    /// Returns once the current attachment has served the new clients.
    pub fn start_clients(&mut self, options: WorkloadOptions) -> Result<ClientGroup> {
        let options =
            WorkloadOptions { seed: self.random.random(), size_bytes: self.size_bytes, ..options };
        let clients = self.recorder.start_clients(&self.volume.attachment.uri, options);
        wait_for_new_requests(&clients, options)?;
        Ok(clients)
    }

    pub fn wait_for_progress(&self) -> Result<()> {
        let clients = self.clients.as_ref().context("no clients are running")?;
        wait_for_new_requests(clients, WorkloadOptions::default())
    }

    /// Log-uniform from 20 ms to 7 s, so that faults end on both sides of each protocol timeout.
    pub fn sleep_randomly(&mut self) -> Result<()> {
        let seconds = 0.02 * 350_f64.powf(self.random.random());
        self.sleep_for(Duration::from_secs_f64(seconds))
    }

    pub fn sleep_for(&self, duration: Duration) -> Result<()> {
        let deadline = Instant::now() + duration;
        while let Some(remaining) = deadline.checked_duration_since(Instant::now()) {
            ensure!(!self.volume.is_interrupted(), "the soak was interrupted");
            thread::sleep(remaining.min(POLL_INTERVAL));
        }
        Ok(())
    }

    /// The timestamps match those of the nodes' logs.
    pub fn log_step(&self, message: &str) {
        eprintln!("{} {message}", humantime::format_rfc3339_millis(SystemTime::now()));
    }

    pub fn save_logs(&self) -> Result<PathBuf> {
        let directory = TempDir::with_prefix("pipevol-soak-logs-")?.keep();
        for node in self.volume.cluster.list_nodes() {
            fs::copy(self.volume.cluster.get_log_path(&node.name), directory.join(&node.name))?;
        }
        Ok(directory)
    }

    fn wait_until_healthy(&self, deadline: Instant) -> Result<()> {
        loop {
            let info = self.volume.get_info()?;
            ensure!(
                Instant::now() < deadline,
                "the volume has not converged {CONVERGENCE_TIMEOUT:?} after the last fault: {}",
                info.reason.as_deref().unwrap_or("a replica is missing from its verification")
            );
            if info.state == VolumeState::Healthy {
                return Ok(());
            }
            self.sleep_for(POLL_INTERVAL)?;
        }
    }

    /// No fault lasts as long as the I/O timeout, so no request may fail.
    pub fn stop_clients(&mut self, allows_disconnects: bool) -> Result<()> {
        let report = self.clients.take().context("no clients are running")?.stop()?;
        ensure!(
            report.error_count == 0 && (allows_disconnects || report.disconnect_count == 0),
            "clients saw {} errors and {} disconnects; the first was: {}",
            report.error_count,
            report.disconnect_count,
            report.first_error.unwrap_or_default()
        );
        self.max_latency = self.max_latency.max(report.max_latency);
        Ok(())
    }

    /// A node survives a panic in one of its tasks, so only its log shows that.
    fn check_nodes(&self) -> Result<()> {
        let cluster = &self.volume.cluster;
        for node in self.iter_nodes() {
            let log = fs::read_to_string(cluster.get_log_path(node))?;
            ensure!(!log.contains("panicked at"), "{node} panicked");
            ensure!(cluster.get_pid(node).is_some(), "{node} exited");
        }
        Ok(())
    }
}

/// Waits for more successes than the queue holds, so that some are of requests sent from now on.
fn wait_for_new_requests(clients: &ClientGroup, options: WorkloadOptions) -> Result<()> {
    Ok(clients.wait_for_progress(4 * options.queue_depth as u64)?)
}
