//! A cluster for one test.

use std::fs;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::Command;

use pipevol::block_on;
use pipevol::cluster::{ClusterOptions, LocalCluster, TemporaryCluster};
use pipevol_api::{
    Client, ClientConfig, EventKind, EventQuery, NodeState, Secret, load_config, save_config,
};
use pipevol_protocol::VolumeEventKind;
use tempfile::TempDir;

use super::{CommandAssertions, EXECUTABLE, build_command, build_pipevol_command, wait_until};

const BOOT_ID_FILE_NAME: &str = "boot-id";
const FAILURE_LOG_LINE_COUNT: usize = 40;

/// Has fault injection. Fails the test if a node panicked, and prints the logs of a failed test.
pub struct TestCluster {
    cluster: TemporaryCluster,
    pub client: Client,
    witness_directory: TempDir,
}

impl TestCluster {
    /// One manager, one controller node and three replica nodes.
    pub fn start() -> Self {
        Self::start_with_options("")
    }

    /// `options` is a [`ClusterOptions`] in TOML.
    pub fn start_with_options(options: &str) -> Self {
        Self::start_in_directory(&std::env::temp_dir(), options)
    }

    pub fn start_in_directory(parent_directory: &Path, options: &str) -> Self {
        let cluster = Self::configure(parent_directory, toml::from_str(options).unwrap());
        cluster.start_stopped_nodes();
        cluster
    }

    /// Starts no node.
    pub(super) fn configure(parent_directory: &Path, mut options: ClusterOptions) -> Self {
        options.has_fault_injection = true;
        let witness_directory = TempDir::with_prefix_in("pipevol-test-", "/dev/shm").unwrap();
        let witness_root = witness_directory.path().join("root").display().to_string();
        let replica_overrides = options.overrides.entry("replica".into()).or_default();
        replica_overrides.insert("witness_dir".into(), witness_root.into());
        let boot_id_file = witness_directory.path().join(BOOT_ID_FILE_NAME);
        fs::write(&boot_id_file, "0").unwrap();
        let controller_overrides = options.overrides.entry("controller".into()).or_default();
        controller_overrides
            .insert("boot_id_file".into(), boot_id_file.display().to_string().into());
        // Tasks then move between event loops on a machine of any size.
        for role in ["controller", "replica"] {
            let overrides = options.overrides.entry(role.into()).or_default();
            overrides.entry("event_loop_count").or_insert(2.into());
        }
        let cluster = TemporaryCluster::configure(parent_directory, EXECUTABLE, options).unwrap();
        Self { client: cluster.create_client().unwrap(), cluster, witness_directory }
    }

    /// A `pipevol` command that runs in the cluster's directory.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = build_pipevol_command(self.get_directory(), arguments);
        command.env("PIPEVOL_CONFIG", self.get_client_config_path());
        command
    }

    /// Returns the stdout of a `pipevol` command that must succeed.
    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> String {
        self.build_command(arguments).expect_success()
    }

    /// They apply to the managers that a later `up` starts.
    pub fn set_master_keys(&self, keys: &[&Secret]) {
        let path = self.get_directory().join(pipevol::cluster::DEFINITION_FILE_NAME);
        let mut definition: toml::Table = load_config(&path).unwrap();
        let credentials = definition["credentials"].as_table_mut().unwrap();
        credentials.remove("master_keys");
        credentials.extend(
            (!keys.is_empty())
                .then(|| ("master_keys".into(), toml::Value::try_from(keys).unwrap())),
        );
        save_config(&path, &definition).unwrap();
    }

    pub fn get_witness_directory(&self) -> &Path {
        self.witness_directory.path()
    }

    pub fn get_admin_token(&self) -> String {
        load_config::<ClientConfig>(&self.get_client_config_path()).unwrap().token.expose().into()
    }

    /// Starts every node that is not running.
    #[track_caller]
    pub fn start_stopped_nodes(&self) {
        LocalCluster::start(self).unwrap();
    }

    /// Kills every node and clears what a reboot clears. Only the simulator can also drop the
    /// unsynced writes.
    pub fn simulate_reboot(&self) {
        self.kill_all_nodes().unwrap();
        self.delete_witnesses();
        let path = self.witness_directory.path().join(BOOT_ID_FILE_NAME);
        fs::write(&path, fs::read_to_string(&path).unwrap() + "0").unwrap();
    }

    /// Every replica node must be stopped.
    pub fn delete_witnesses(&self) {
        fs::remove_dir_all(self.witness_directory.path().join("root")).unwrap();
    }

    /// If a node ends between two polls for assignments, the manager notices only once its heartbeats time out.
    pub fn wait_until_down(&self, node: &str) {
        wait_until(
            || block_on(self.client.get_node(node)).unwrap().state,
            |state| *state == NodeState::Down,
        );
    }

    /// Kills `node` and deletes its data directory.
    pub fn wipe_node(&self, node: &str) {
        self.kill_node(node).unwrap();
        fs::remove_dir_all(self.get_data_dir(node)).unwrap();
    }

    /// Restarts `node`, and meanwhile copies its data directory for [`Self::restore_disk_image`].
    pub fn save_disk_image(&self, node: &str) {
        self.stop_node(node).unwrap();
        let paths = [self.get_data_dir(node), self.get_image_path(node)];
        build_command("cp", "--archive --sparse=always").args(paths).expect_success();
        self.start_stopped_nodes();
    }

    /// Kills `node` and replaces its data directory with the saved image.
    pub fn restore_disk_image(&self, node: &str) {
        self.wipe_node(node);
        fs::rename(self.get_image_path(node), self.get_data_dir(node)).unwrap();
    }

    /// Oldest first.
    /// Waits until the replica node `node` has this many established connections.
    #[track_caller]
    pub fn wait_for_connection_count(&self, node: &str, expected_count: usize) {
        const ESTABLISHED: &str = "01";
        let port = format!(":{:04X}", self.get_node(node).unwrap().address.port());
        let is_accepted = |row: &&str| {
            let columns = Vec::from_iter(row.split_whitespace());
            columns[1].ends_with(&port) && columns[3] == ESTABLISHED
        };
        let count_connections =
            || fs::read_to_string("/proc/net/tcp").unwrap().lines().filter(is_accepted).count();
        wait_until(count_connections, |count| *count == expected_count);
    }

    pub fn list_volume_events(&self) -> Vec<(VolumeEventKind, String)> {
        let events = block_on(self.client.list_events(&EventQuery::default())).unwrap();
        let volume_events = events.into_iter().filter_map(|event| match event.kind {
            EventKind::Volume(kind) => Some((kind, event.volume?)),
            _ => None,
        });
        volume_events.collect()
    }

    pub fn count_events(&self, kind: VolumeEventKind) -> usize {
        self.list_volume_events().iter().filter(|event| event.0 == kind).count()
    }

    #[track_caller]
    pub fn wait_for_event(&self, kind: VolumeEventKind) {
        wait_until(|| self.count_events(kind), |event_count| *event_count > 0);
    }

    fn get_image_path(&self, node: &str) -> PathBuf {
        self.get_data_dir(node).with_extension("image")
    }
}

impl Deref for TestCluster {
    type Target = TemporaryCluster;

    fn deref(&self) -> &TemporaryCluster {
        &self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        inspect_logs(self);
    }
}

/// Prints the logs if the test has failed. Otherwise fails it if a node panicked.
pub fn inspect_logs(cluster: &LocalCluster) {
    for name in cluster.list_nodes().iter().map(|node| &node.name) {
        if std::thread::panicking() {
            let tail = cluster.read_log_tail(name, FAILURE_LOG_LINE_COUNT).unwrap_or_default();
            eprintln!("---- log of {name} ----\n{tail}");
        } else {
            let log = fs::read_to_string(cluster.get_log_path(name)).unwrap_or_default();
            assert!(!log.contains("panicked"), "{name} panicked:\n{log}");
        }
    }
}
