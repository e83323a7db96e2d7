//! An attached volume, its checked load and its files.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use pipevol::block_on;
use pipevol_api::VolumeInfo;
use pipevol_bench::{BlockClient, ClientGroup, Recorder, WorkloadOptions};
use pipevol_protocol::{
    ReplicaState, ReplicaStatistics, SnapshotId, VerifyReport, View, VolumeId, VolumeState,
};
use rustix::io::Errno;

use super::{BLOCK_BYTES, MIB, TestCluster, assert_contains, assert_errno, read_block, wait_until};

/// The checked load uses the volume below this offset, and patterns may use the rest.
pub const LOAD_BYTES: u64 = 4 * MIB;
/// More than can be outstanding, so some of these requests started after the latest fault.
const PROGRESS_REQUEST_COUNT: u64 = 600;

pub struct TestVolume<'a> {
    cluster: &'a TestCluster,
    id: VolumeId,
    pub name: String,
    pub uri: String,
    pub recorder: Recorder,
}

impl TestCluster {
    /// Creates and attaches the 1 GiB volume `db`, with two shards.
    #[track_caller]
    pub fn create_volume(&self) -> TestVolume<'_> {
        self.create_named_volume("db", "--size 1G --shards 2")
    }

    /// As [`Self::create_volume`], while `spare_node` is cordoned.
    #[track_caller]
    pub fn create_volume_without_node(&self, spare_node: &str) -> TestVolume<'_> {
        self.run_command(&format!("node cordon {spare_node}"));
        let volume = self.create_volume();
        assert!(volume.get_info().replicas.iter().all(|replica| replica.node != spare_node));
        self.run_command(&format!("node uncordon {spare_node}"));
        volume
    }

    #[track_caller]
    pub fn create_named_volume(&self, name: &str, flags: &str) -> TestVolume<'_> {
        self.run_command(&format!("volume create {name} {flags}"));
        let volume = self.attach_volume(name);
        volume.wait_for_state(VolumeState::Healthy);
        volume
    }

    #[track_caller]
    pub fn attach_volume(&self, name: &str) -> TestVolume<'_> {
        self.get_attached_volume(name, self.run_command(&format!("volume attach {name}")))
    }

    #[track_caller]
    pub fn get_attached_volume(&self, name: &str, uri: String) -> TestVolume<'_> {
        let id = block_on(self.client.get_volume(name)).unwrap().id;
        TestVolume { cluster: self, id, name: name.into(), uri, recorder: Recorder::default() }
    }
}

impl TestVolume<'_> {
    /// Keeps 256 overlapping requests of every kind outstanding, and checks their history.
    #[track_caller]
    pub fn start_load(&self) -> Load {
        self.start_custom_load(WorkloadOptions::default())
    }

    #[track_caller]
    pub fn start_custom_load(&self, options: WorkloadOptions) -> Load {
        let options = WorkloadOptions { size_bytes: options.size_bytes.min(LOAD_BYTES), ..options };
        let load = Load(self.recorder.start_clients(&self.uri, options));
        load.wait_for_progress();
        load
    }

    /// Checks the blocks of the load against its history.
    #[track_caller]
    pub fn assert_content(&self) {
        self.recorder.check_content(&self.uri, View::Head, LOAD_BYTES).unwrap();
    }

    /// Creates the snapshot `sNUMBER`, and records it in the volume's history.
    #[track_caller]
    pub fn create_checked_snapshot(&self, number: u64) {
        let (recorder, snapshot) = (&self.recorder, SnapshotId(number));
        let creation = recorder.lock_checker().begin_snapshot(recorder.get_volume());
        self.cluster.run_command(&format!("snapshot create {}@s{number}", self.name));
        recorder.lock_checker().end_snapshot(recorder.get_volume(), creation, Some(snapshot));
    }

    #[track_caller]
    pub fn assert_snapshot_content(&self, number: u64) {
        let uri = self.cluster.run_command(&format!("snapshot attach {}@s{number}", self.name));
        self.recorder.check_content(&uri, View::Snapshot(SnapshotId(number)), LOAD_BYTES).unwrap();
        self.cluster.run_command(&format!("snapshot detach {}@s{number}", self.name));
        assert!(BlockClient::connect(&uri).is_err());
    }

    /// Waits until every replica is healthy, and checks that they are correct and identical.
    #[track_caller]
    pub fn assert_converged(&self) {
        self.assert_content();
        // The manager can learn of an eviction after it has reported the volume as healthy.
        let count_replicas = || {
            let expected_count = self.wait_for_state(VolumeState::Healthy).replica_count;
            let mut verify = self.cluster.build_command(&format!("volume verify {}", self.name));
            let output = verify.arg("--json").output().unwrap();
            let report: VerifyReport =
                serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
            assert_eq!((report.mismatch_count, report.lost_block_count), (0, 0), "{output:?}");
            assert_eq!(output.status.success(), report.unread_nodes.is_empty(), "{output:?}");
            (output.status.success().then_some(report.replica_count), usize::from(expected_count))
        };
        wait_until(count_replicas, |(verified, expected)| *verified == Some(*expected));
    }

    #[track_caller]
    pub fn get_info(&self) -> VolumeInfo {
        block_on(self.cluster.client.get_volume(&self.name)).unwrap()
    }

    #[track_caller]
    pub fn get_replica_statistics(&self, node: &str) -> ReplicaStatistics {
        let statistics = block_on(self.cluster.client.get_volume_statistics(&self.name)).unwrap();
        statistics.replicas.iter().find(|replica| replica.node == node).unwrap().statistics
    }

    /// Sorted by name.
    pub fn list_nodes(&self, state: ReplicaState) -> Vec<String> {
        let replicas = self.get_info().replicas.into_iter();
        let mut nodes: Vec<_> =
            replicas.filter(|replica| replica.state == state).map(|replica| replica.node).collect();
        nodes.sort();
        nodes
    }

    #[track_caller]
    pub fn wait_for_state(&self, state: VolumeState) -> VolumeInfo {
        wait_until(|| self.get_info(), |info| info.state == state)
    }

    /// Waits until the volume is not healthy for a reason that contains `text`.
    #[track_caller]
    pub fn wait_for_reason(&self, text: &str) -> VolumeInfo {
        let has_reason =
            |info: &VolumeInfo| info.reason.as_ref().is_some_and(|reason| reason.contains(text));
        wait_until(|| self.get_info(), has_reason)
    }

    #[track_caller]
    pub fn wait_for_eviction(&self, node: &str) {
        let is_evicted = |members: &Vec<String>| members.iter().all(|member| member != node);
        wait_until(|| self.list_nodes(ReplicaState::Healthy), is_evicted);
    }

    /// `nodes` is sorted by name.
    #[track_caller]
    pub fn wait_for_members(&self, nodes: &[&str]) {
        wait_until(|| self.list_nodes(ReplicaState::Healthy), |members| members == nodes);
    }

    #[track_caller]
    pub fn wait_for_replica_deletion(&self, node: &str) {
        wait_until(|| self.get_replica_directory(node), |directory| !directory.exists());
    }

    /// Checks that the volume refuses reads, and says that it waits for `node`.
    #[track_caller]
    pub fn assert_waits_for_node(&self, node: &str) {
        let info = self.wait_for_reason("salvage");
        assert_eq!(info.state, VolumeState::Unavailable);
        assert_contains(info.reason.unwrap(), node);
        self.cluster.run_command(&format!("volume set {} --io-timeout 700ms", self.name));
        assert_errno(read_block(&self.uri, LOAD_BYTES), Errno::IO);
        self.cluster.run_command(&format!("volume set {} --io-timeout 30s", self.name));
    }

    pub fn get_replica_directory(&self, node: &str) -> PathBuf {
        self.cluster.get_data_dir(node).join("volumes").join(self.id.to_string())
    }

    /// The files of every shard of the replica on `node` whose names end with `suffix`.
    pub fn list_replica_files(&self, node: &str, suffix: &str) -> Vec<PathBuf> {
        // The store creates and removes files meanwhile.
        let list_entries = |directory: PathBuf| {
            fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
        };
        let files = list_entries(self.get_replica_directory(node)).flat_map(list_entries);
        files.filter(|path| path.to_string_lossy().ends_with(suffix)).collect()
    }

    /// The file and offset of each slot on `node` that holds `block`.
    pub fn find_stored_blocks(&self, node: &str, block: &[u8]) -> Vec<(PathBuf, u64)> {
        let mut locations = Vec::new();
        for path in self.list_replica_files(node, ".segment") {
            let segment = fs::read(&path).unwrap_or_default();
            let slots = segment.chunks(block.len()).zip(0..).filter(|(slot, _)| *slot == block);
            locations.extend(slots.map(|(_, index)| (path.clone(), index * BLOCK_BYTES)));
        }
        locations
    }

    /// The host space that the replica on `node` occupies.
    pub fn measure_replica_bytes(&self, node: &str) -> u64 {
        let files = self.list_replica_files(node, "");
        files.iter().flat_map(fs::metadata).map(|metadata| metadata.blocks() * 512).sum()
    }
}

/// Every method fails the test if the checker has found a violation.
pub struct Load(pub ClientGroup);

impl Load {
    #[track_caller]
    pub fn wait_for_progress(&self) {
        self.0.wait_for_progress(PROGRESS_REQUEST_COUNT).unwrap();
    }

    /// Checks that the load still progresses, and that every request succeeded exactly once.
    #[track_caller]
    pub fn stop_without_errors(self) {
        self.wait_for_progress();
        assert_eq!(self.0.stop().unwrap().first_error, None);
    }

    /// As [`Self::stop_without_errors`], for a test that restarts the controller.
    #[track_caller]
    pub fn stop_after_disconnects(self) {
        self.wait_for_progress();
        let report = self.0.stop().unwrap();
        assert!(report.error_count == 0 && report.disconnect_count > 0, "{report:?}");
    }
}
