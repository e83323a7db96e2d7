//! The node service. These tests mount file systems, so scripts/test-csi runs them as root.

use std::fs;
use std::os::unix::fs::FileExt;

use pipevol_mapping::Health;
use tonic::Code::*;

use super::loop_mapper::LoopMapper;
use super::*;

/// mkfs.xfs refuses less than 300 MiB.
pub const SIZE_BYTES: u64 = 320 * MIB;

/// A mounted ext4 grows only with `CAP_SYS_RESOURCE`, which many test machines lack. A guest of
/// scripts/test-orchestrators has it.
pub fn get_growth_bytes(file_system: &str) -> u64 {
    if file_system == "ext4" { 0 } else { SIZE_BYTES }
}

pub struct TestHost {
    pub controller: Plugin,
    pub mapper: LoopMapper,
    pub cluster: TestCluster,
}

impl TestHost {
    pub fn start() -> Self {
        let cluster = TestCluster::start();
        cluster.run_command("node plugin-config controller-1 --output csi.toml");
        Self { controller: Plugin::start(&cluster), mapper: LoopMapper::start(&cluster), cluster }
    }

    pub fn start_plugin(&self, configure: impl FnOnce(&mut Command)) -> Plugin {
        Plugin::start_with_config(
            &self.cluster,
            &self.cluster.get_directory().join("csi.toml"),
            configure,
        )
    }

    /// The space shows that paths stay text.
    pub fn get_path(&self, volume: &str, name: &str) -> String {
        format!("{}/mounts/{volume} {name}", self.cluster.get_directory().display())
    }

    pub fn build_staging(&self, volume: &str, file_system: &str) -> StageRequest {
        let volume_capability = Some(build_capability(file_system, Mode::SingleNodeMultiWriter));
        StageRequest {
            volume_id: volume.into(),
            staging_target_path: self.get_path(volume, "staging"),
            volume_capability,
        }
    }

    pub fn build_binding(
        &self,
        volume: &str,
        file_system: &str,
        target: &str,
        readonly: bool,
    ) -> NodePublishRequest {
        let StageRequest { volume_id, staging_target_path, volume_capability } =
            self.build_staging(volume, file_system);
        NodePublishRequest {
            volume_id,
            staging_target_path,
            target_path: self.get_path(volume, target),
            volume_capability,
            readonly,
        }
    }

    pub fn build_path_request(&self, volume: &str, name: &str) -> PathRequest {
        PathRequest { volume_id: volume.into(), path: self.get_path(volume, name) }
    }

    pub fn build_growth(&self, volume: &str, name: &str, size_bytes: u64) -> NodeExpandRequest {
        NodeExpandRequest {
            volume_id: volume.into(),
            volume_path: self.get_path(volume, name),
            capacity_range: build_range(size_bytes, 0),
            volume_capability: None,
        }
    }

    fn list_mount_points(&self) -> Vec<String> {
        let targets =
            build_command("findmnt", "--list --noheadings --output TARGET").expect_success();
        let prefix = format!("{}/", self.cluster.get_directory().display());
        targets.lines().filter(|target| target.starts_with(&prefix)).map(String::from).collect()
    }

    /// An orchestrator deletes a staging directory only if it is empty.
    pub fn assert_unstaged(&self, volume: &str) {
        assert_eq!(
            (self.list_mount_points(), self.mapper.devices.lock().unwrap().len()),
            (vec![], 0)
        );
        fs::remove_dir(self.get_path(volume, "staging")).unwrap();
    }
}

impl Drop for TestHost {
    fn drop(&mut self) {
        for target in self.list_mount_points() {
            build_command("umount", "--lazy").arg(target).expect_success();
        }
        self.mapper.remove_devices();
    }
}

#[test]
#[ignore = "needs root: scripts/test-csi"]
fn file_system_keeps_its_data_through_every_call() {
    let host = TestHost::start();
    let plugin = host.start_plugin(|_| {});
    for (volume, file_system) in [("a", "ext4"), ("b", "xfs")] {
        host.controller.create_published_volume(volume, SIZE_BYTES);
        let get_statistics =
            |name| call!(plugin, node.node_get_volume_stats(host.build_path_request(volume, name)));
        let bind = |file_system, target, readonly| {
            call!(
                plugin,
                node.node_publish_volume(host.build_binding(volume, file_system, target, readonly))
            )
        };
        assert_error(bind(file_system, "first", false), NotFound, "not staged");
        call_twice!(plugin, node.node_stage_volume(host.build_staging(volume, file_system)));
        call_twice!(
            plugin,
            node.node_publish_volume(host.build_binding(volume, file_system, "first", false))
        );
        call_twice!(
            plugin,
            node.node_publish_volume(host.build_binding(volume, file_system, "second", true))
        );
        let [first, second] = ["first", "second"].map(|name| host.get_path(volume, name));
        fs::write(format!("{first}/file"), volume).unwrap();
        assert_eq!(fs::read_to_string(format!("{second}/file")).unwrap(), volume);
        assert_eq!(
            fs::write(format!("{second}/file"), "").unwrap_err().kind(),
            std::io::ErrorKind::ReadOnlyFilesystem
        );
        assert_contains(
            build_command("findmnt", "--noheadings --output FSTYPE,VFS-OPTIONS")
                .arg(&second)
                .expect_success(),
            "ro,nosuid",
        );

        let other_file_system = if file_system == "xfs" { "ext4" } else { "xfs" };
        for requested in [other_file_system, "block"] {
            assert_error(
                call!(plugin, node.node_stage_volume(host.build_staging(volume, requested))),
                AlreadyExists,
                "volume_capability",
            );
            assert_error(bind(requested, "first", false), AlreadyExists, "volume_capability");
            assert_error(bind(requested, "third", false), FailedPrecondition, "not staged");
        }
        assert_error(bind(file_system, "first", true), AlreadyExists, "readonly");
        let binding = host.build_binding(volume, file_system, "third", false);
        let with_mode = |mode| NodePublishRequest {
            volume_capability: Some(build_capability("", mode)),
            ..binding.clone()
        };
        for (request, code, text) in [
            (with_mode(Mode::SingleNodeSingleWriter), FailedPrecondition, "already published"),
            (with_mode(Mode::MultiNodeMultiWriter), FailedPrecondition, "MULTI_NODE"),
            (
                NodePublishRequest { staging_target_path: String::new(), ..binding.clone() },
                FailedPrecondition,
                "staging_target_path",
            ),
            (
                NodePublishRequest { target_path: "relative".into(), ..binding.clone() },
                InvalidArgument,
                "absolute",
            ),
            (
                NodePublishRequest { volume_capability: None, ..binding.clone() },
                InvalidArgument,
                "volume_capability",
            ),
        ] {
            assert_error(call!(plugin, node.node_publish_volume(request)), code, text);
        }

        assert_error(get_statistics("third"), NotFound, "is not at");
        assert_error(
            call!(plugin, node.node_expand_volume(host.build_growth(volume, "third", 0))),
            NotFound,
            "is not at",
        );
        let growth_bytes = get_growth_bytes(file_system);
        let growth = host.build_growth(volume, "second", SIZE_BYTES + growth_bytes);
        assert_error(
            call!(
                plugin,
                node.node_expand_volume(host.build_growth(volume, "second", 2 * SIZE_BYTES))
            ),
            OutOfRange,
            "ControllerExpandVolume",
        );
        assert!((1..SIZE_BYTES as i64).contains(&get_statistics("first").unwrap().usage[0].total));
        call!(
            host.controller,
            controller.controller_expand_volume(build_expansion(volume, SIZE_BYTES + growth_bytes))
        )
        .unwrap();
        assert_eq!(
            call_twice!(plugin, node.node_expand_volume(growth)).capacity_bytes as u64,
            SIZE_BYTES + growth_bytes
        );
        let statistics = get_statistics("first").unwrap();
        assert!(
            statistics.usage[0].total as u64 > growth_bytes && statistics.usage[1].used > 0,
            "{statistics:?}"
        );

        call_twice!(plugin, node.node_unstage_volume(host.build_path_request(volume, "elsewhere")));
        call_twice!(plugin, node.node_unpublish_volume(host.build_path_request(volume, "second")));
        assert_error(
            call!(plugin, node.node_unstage_volume(host.build_path_request(volume, "staging"))),
            FailedPrecondition,
            "still published",
        );
        call_twice!(plugin, node.node_unpublish_volume(host.build_path_request(volume, "first")));
        assert!(!Path::new(&first).exists());
        call_twice!(plugin, node.node_unstage_volume(host.build_path_request(volume, "staging")));
        host.assert_unstaged(volume);

        // The volume grows while it is not staged, as a restored one does.
        call!(
            host.controller,
            controller
                .controller_expand_volume(build_expansion(volume, SIZE_BYTES + 2 * growth_bytes))
        )
        .unwrap();
        assert_error(
            call!(plugin, node.node_stage_volume(host.build_staging(volume, other_file_system))),
            FailedPrecondition,
            "instead of",
        );
        call_twice!(plugin, node.node_stage_volume(host.build_staging(volume, "")));
        assert_eq!(fs::read_to_string(host.get_path(volume, "staging/file")).unwrap(), volume);
        assert!(get_statistics("staging").unwrap().usage[0].total as u64 > 2 * growth_bytes);
        call!(plugin, node.node_unstage_volume(host.build_path_request(volume, "staging")))
            .unwrap();
    }
}

#[test]
#[ignore = "needs root: scripts/test-csi"]
fn block_volume_is_never_formatted_and_honours_the_readonly_flag() {
    let host = TestHost::start();
    let plugin = host.start_plugin(|_| {});
    host.controller.create_published_volume("db", MIB);
    call_twice!(plugin, node.node_stage_volume(host.build_staging("db", "block")));
    assert_error(
        call!(plugin, node.node_stage_volume(host.build_staging("db", "ext4"))),
        AlreadyExists,
        "volume_capability",
    );
    let target = host.get_path("db", "target");
    for readonly in [true, false, true] {
        call_twice!(
            plugin,
            node.node_publish_volume(host.build_binding("db", "block", "target", readonly))
        );
        assert_eq!(fs::write(&target, [u8::from(readonly) + 1; 4096]).is_err(), readonly);
        assert_error(
            call!(
                plugin,
                node.node_publish_volume(host.build_binding("db", "block", "other", !readonly))
            ),
            FailedPrecondition,
            "already published",
        );
        assert_error(
            call!(plugin, node.node_unstage_volume(host.build_path_request("db", "staging"))),
            FailedPrecondition,
            "still published",
        );
        assert_eq!(
            call!(plugin, node.node_get_volume_stats(host.build_path_request("db", "target")))
                .unwrap()
                .usage[0]
                .total as u64,
            MIB
        );
        call_twice!(plugin, node.node_unpublish_volume(host.build_path_request("db", "target")));
    }
    call!(host.controller, controller.controller_expand_volume(build_expansion("db", 2 * MIB)))
        .unwrap();
    assert_eq!(
        call_twice!(plugin, node.node_expand_volume(host.build_growth("db", "staging", 0)))
            .capacity_bytes as u64,
        2 * MIB
    );
    call_twice!(plugin, node.node_unstage_volume(host.build_path_request("db", "staging")));
    host.assert_unstaged("db");
    assert!(
        fs::read(host.mapper.get_file_path("db")).unwrap()
            == [vec![1; 4096], vec![0; 2 * MIB as usize - 4096]].concat()
    );
}

#[test]
#[ignore = "needs root: scripts/test-csi"]
fn device_with_a_signature_with_data_or_with_read_errors_is_not_formatted() {
    const SIZE_BYTES: u64 = 16 * MIB;
    let host = TestHost::start();
    let plugin = host.start_plugin(|_| {});
    let stage = |volume| call!(plugin, node.node_stage_volume(host.build_staging(volume, "ext4")));
    assert_error(stage("absent"), NotFound, "absent");
    assert_error(stage(""), InvalidArgument, "volume_id");
    assert_error(
        call!(plugin, node.node_stage_volume(host.build_staging("absent", "vfat"))),
        FailedPrecondition,
        "vfat",
    );
    for (volume, code, text) in [
        ("swap", FailedPrecondition, "signature \"swap\""),
        ("partitioned", FailedPrecondition, "signature \"dos\""),
        ("raw", FailedPrecondition, "has data"),
        ("unreadable", Internal, "cannot read"),
    ] {
        host.controller.create_published_volume(volume, SIZE_BYTES);
        let (file, path) = (host.mapper.open_file(volume), host.mapper.get_file_path(volume));
        match volume {
            "swap" => drop(build_command("mkswap", "").arg(&path).expect_success()),
            "partitioned" => file.write_all_at(&[0x55, 0xaa], 510).unwrap(),
            "raw" => file.write_all_at(b"data", SIZE_BYTES - MIB).unwrap(),
            _ => {
                call!(
                    plugin,
                    node.node_stage_volume(StageRequest {
                        staging_target_path: host.get_path(volume, "block"),
                        ..host.build_staging(volume, "block")
                    })
                )
                .unwrap();
                host.mapper.devices.lock().unwrap().get_mut(volume).unwrap().size_bytes +=
                    BLOCK_BYTES;
            }
        }
        let expected = fs::read(&path).unwrap();
        assert_error(stage(volume), code, text);
        call!(plugin, node.node_unstage_volume(host.build_path_request(volume, "staging")))
            .unwrap();
        host.assert_unstaged(volume);
        assert!(fs::read(&path).unwrap() == expected);
    }
}

#[test]
#[ignore = "needs root: scripts/test-csi"]
fn failed_device_is_reported_and_is_replaced_only_once_it_is_unused() {
    let host = TestHost::start();
    let plugin = host.start_plugin(|_| {});
    host.controller.create_published_volume("db", SIZE_BYTES);
    let get_condition = || {
        call!(plugin, node.node_get_volume_stats(host.build_path_request("db", "target")))
            .unwrap()
            .volume_condition
            .unwrap()
    };
    let stage = || call!(plugin, node.node_stage_volume(host.build_staging("db", "block")));
    stage().unwrap();
    call!(plugin, node.node_publish_volume(host.build_binding("db", "block", "target", false)))
        .unwrap();
    wait_until(get_condition, |condition| !condition.abnormal);
    host.cluster.kill_node("replica-1").unwrap();
    wait_until(get_condition, |condition| {
        condition.abnormal && condition.message.contains("replica-1")
    });

    call!(host.controller, controller.controller_unpublish_volume(build_unpublication("db", "")))
        .unwrap();
    call!(
        host.controller,
        controller.controller_publish_volume(build_publication("db", "controller-1"))
    )
    .unwrap();
    host.mapper.devices.lock().unwrap().get_mut("db").unwrap().health =
        Health::Failed { reason: "another export".into() };
    assert_contains(get_condition().message, "the device has failed: another export");
    assert_error(
        call!(plugin, node.node_publish_volume(host.build_binding("db", "block", "new", false))),
        FailedPrecondition,
        "has failed",
    );
    assert_error(stage(), FailedPrecondition, "still published");
    call!(plugin, node.node_unpublish_volume(host.build_path_request("db", "target"))).unwrap();
    stage().unwrap();
    assert_eq!(host.mapper.devices.lock().unwrap()["db"].health, Health::Connected);

    host.cluster.kill_node("manager-1").unwrap();
    call!(plugin, node.node_unstage_volume(host.build_path_request("db", "staging"))).unwrap();
    host.assert_unstaged("db");
    assert_error(stage(), Unavailable, "no manager");
}
