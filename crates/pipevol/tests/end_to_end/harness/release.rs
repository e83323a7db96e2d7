//! Clusters that an earlier release has created.

use std::path::Path;
use std::process::Command;

use pipevol::cluster::{ClusterOptions, LocalCluster};

use super::{CommandAssertions, TestCluster, build_command};

/// Release 0.5.0. `scripts/test` names it too, to build it beside the tests.
pub const PREVIOUS_RELEASE_COMMIT: &str = "36a77b4";

pub struct Release {
    executable: String,
    /// Releases 0.1.0 and 0.2.0 record neither the export that writes, nor the boot id of its host.
    pub records_writer: bool,
}

impl Release {
    /// The first call for a commit takes as long as a build of pipevol.
    pub fn build(commit: &str) -> Self {
        let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/build-release");
        let executable = Command::new(script).arg(commit).expect_success();
        Self { executable, records_writer: !["90df27a", "962f96b"].contains(&commit) }
    }

    /// As [`TestCluster::build_command`], with this release's executable.
    pub fn build_command(&self, cluster: &TestCluster, arguments: &str) -> Command {
        let mut command = build_command(&self.executable, arguments);
        command.env("HOME", cluster.get_directory()).current_dir(cluster.get_directory());
        command.env("PIPEVOL_CONFIG", cluster.get_client_config_path());
        command
    }

    #[track_caller]
    pub fn run_command(&self, cluster: &TestCluster, arguments: &str) -> String {
        self.build_command(cluster, arguments).expect_success()
    }

    /// `options` is as for [`TestCluster::start_with_options`]. This release writes the nodes' config files.
    #[track_caller]
    pub fn start_cluster(&self, options: &str) -> TestCluster {
        let cluster =
            TestCluster::configure(&std::env::temp_dir(), toml::from_str(options).unwrap());
        if !self.records_writer {
            let remove_boot_id_file = |mut options: ClusterOptions| {
                options.overrides.get_mut("controller").unwrap().remove("boot_id_file");
                options
            };
            LocalCluster::configure(cluster.get_directory(), &self.executable, remove_boot_id_file)
                .unwrap();
        }
        // No release has them.
        cluster.set_master_keys(&[]);
        self.run_command(&cluster, "up --detach --data-dir .");
        cluster
    }

    #[track_caller]
    pub fn start_node(&self, cluster: &TestCluster, node: &str) {
        self.run_command(cluster, &format!("up --detach --data-dir . --only {node}"));
    }
}
