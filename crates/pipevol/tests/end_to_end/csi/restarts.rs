//! Kills the plugin at each step of each call that changes something, and repeats the call on a new plugin.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use pipevol_api::{ClientConfig, load_config, save_config};
use rustix::process::Signal;

use super::node::{SIZE_BYTES, TestHost, get_growth_bytes};
use super::*;

const PROGRAMS: [&str; 9] = [
    "findmnt",
    "blkid",
    "blockdev",
    "mkfs.ext4",
    "mkfs.xfs",
    "mount",
    "umount",
    "resize2fs",
    "xfs_growfs",
];

/// Starts a plugin that is killed as soon as its request with `request_index` has reached the manager.
fn start_plugin_behind_proxy(cluster: &TestCluster, request_index: u32) -> Plugin {
    let (listener, manager) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.get_node("manager-1").unwrap().address);
    let (path, managers) = (
        cluster.get_directory().join("proxy.toml"),
        vec![format!("http://{}", listener.local_addr().unwrap())],
    );
    save_config(
        &path,
        &ClientConfig { managers, ..load_config(&cluster.get_client_config_path()).unwrap() },
    )
    .unwrap();
    let plugin = Plugin::start_with_config(cluster, &path, |_| {});
    let (pid, request_count) = (plugin.process.0.id(), Arc::new(AtomicU32::new(0)));
    std::thread::spawn(move || {
        for mut client in listener.incoming().map(Result::unwrap) {
            let (mut server, request_count) =
                (TcpStream::connect(manager).unwrap(), request_count.clone());
            let (mut responses, mut receiver) =
                (server.try_clone().unwrap(), client.try_clone().unwrap());
            std::thread::spawn(move || {
                let mut buffer = vec![0; 1 << 16];
                while let Ok(length @ 1..) = responses.read(&mut buffer) {
                    if buffer.starts_with(b"HTTP/1.1 ")
                        && request_count.fetch_add(1, Ordering::SeqCst) == request_index
                    {
                        return send_signal(pid, Signal::KILL);
                    }
                    _ = receiver.write_all(&buffer[..length]);
                }
            });
            std::thread::spawn(move || std::io::copy(&mut client, &mut server));
        }
    });
    plugin
}

/// Runs `scenario` with the steps 0, 1 and so on, until no call of it reaches the step. `start_plugin` starts
/// one that is killed at the step, and the scenario passes each call to its second argument.
fn interrupt_each_step(
    start_plugin: impl Fn(Option<u32>) -> Plugin,
    scenario: impl Fn(u32, &mut dyn FnMut(&dyn Fn(&Plugin) -> Result<(), Status>)),
) -> u32 {
    let plugin = start_plugin(None);
    let is_interrupted = |step: &u32| {
        let mut kill_count = 0;
        scenario(*step, &mut |send_call| {
            let mut killed_plugin = start_plugin(Some(*step));
            if let Err(error) = send_call(&killed_plugin) {
                assert_eq!(error.code(), Code::Unknown, "step {step}: {error}");
                assert_eq!(killed_plugin.process.0.wait().unwrap().code(), None);
                kill_count += 1;
            }
            let is_final = |result: &Result<_, Status>| {
                !result.as_ref().is_err_and(|error| error.code() == Code::Aborted)
            };
            wait_until(|| send_call(&plugin), is_final)
                .unwrap_or_else(|error| panic!("step {step}: {error}"));
        });
        kill_count > 0
    };
    (0..).take_while(is_interrupted).count() as u32
}

#[test]
fn controller_call_finishes_after_a_kill_at_any_step() {
    let cluster = TestCluster::start();
    let start_plugin = |step: Option<u32>| {
        step.map_or_else(
            || Plugin::start(&cluster),
            |step| start_plugin_behind_proxy(&cluster, step),
        )
    };
    let step_count = interrupt_each_step(start_plugin, |step, run_call| {
        let pattern = Pattern(u64::from(step) + 1);
        let creation = CreateVolumeRequest {
            parameters: [("max-iops".into(), "9000".into())].into(),
            ..build_creation("db", MIB)
        };
        run_call(&|plugin| call!(plugin, controller.create_volume(creation.clone())).map(drop));
        run_call(&|plugin| {
            call!(
                plugin,
                controller.controller_publish_volume(build_publication("db", "controller-1"))
            )
            .map(drop)
        });
        run_call(&|plugin| {
            call!(plugin, controller.controller_expand_volume(build_expansion("db", 2 * MIB)))
                .map(drop)
        });
        write_pattern(&get_uri(&cluster, "db"), MIB..2 * MIB, pattern);
        run_call(&|plugin| {
            call!(plugin, controller.create_snapshot(build_snapshot_creation("db", "old")))
                .map(drop)
        });
        for (name, source) in [("cloned", "db"), ("restored", "db@old")] {
            run_call(&|plugin| {
                call!(plugin, controller.create_volume(build_copy(name, 0, source))).map(drop)
            });
            assert_pattern(
                &cluster.run_command(&format!("volume attach {name}")),
                MIB..2 * MIB,
                pattern,
            );
        }
        let volume = block_on(cluster.client.get_volume("db")).unwrap();
        assert_eq!((volume.snapshot_count, volume.limits.max_iops), (1, Some(9000)));
        run_call(&|plugin| {
            call!(
                plugin,
                controller.delete_snapshot(DeleteSnapshotRequest { snapshot_id: "db@old".into() })
            )
            .map(drop)
        });
        for name in ["db", "cloned", "restored"] {
            run_call(&|plugin| {
                call!(plugin, controller.controller_unpublish_volume(build_unpublication(name, "")))
                    .map(drop)
            });
            run_call(&|plugin| {
                call!(plugin, controller.delete_volume(build_volume_request(name))).map(drop)
            });
        }
        assert_eq!(block_on(cluster.client.list_volumes()).unwrap(), []);
    });
    assert!(step_count >= 8, "{step_count}");
}

/// Starts a node plugin for which each of `PROGRAMS` is `script`, a shell script that has the real program in `$program`.
fn start_plugin_with_script(host: &TestHost, script: &str) -> Plugin {
    let directory = host.cluster.get_directory().join("programs");
    fs::create_dir_all(&directory).unwrap();
    let search_path = std::env::var("PATH").unwrap();
    let text = format!("#!/bin/sh\nPATH='{search_path}' program=$(basename \"$0\")\n{script}\n");
    for path in PROGRAMS.map(|name| directory.join(name)) {
        // A file that this process had open for writing could be busy in the child of another test.
        build_command("sh", "-c")
            .arg("printf %s \"$1\" > \"$0\"")
            .arg(&path)
            .arg(&text)
            .expect_success();
        fs::set_permissions(path, fs::Permissions::from_mode(0o700)).unwrap();
    }
    host.start_plugin(|command| _ = command.env("PATH", &directory))
}

#[test]
#[ignore = "needs root: scripts/test-csi"]
fn node_call_finishes_after_a_kill_before_or_after_any_program() {
    std::thread::scope(|scope| {
        for file_system in ["ext4", "xfs", "block"] {
            scope.spawn(|| interrupt_node_calls(file_system));
        }
    });
}

fn interrupt_node_calls(file_system: &str) {
    let host = TestHost::start();
    let counter = host.cluster.get_directory().join("steps");
    let start_plugin = |step: Option<u32>| {
        let Some(step) = step else { return host.start_plugin(|_| {}) };
        fs::write(&counter, "").unwrap();
        let counter = counter.display();
        let check = format!(
            "[ $(wc -l < '{counter}') = {step} ] && kill -KILL $PPID && exit; echo >> '{counter}'"
        );
        start_plugin_with_script(
            &host,
            &format!("{check}\n$program \"$@\"; status=$?\n{check}\nexit $status"),
        )
    };
    let step_count = interrupt_each_step(start_plugin, |step, run_call| {
        let volume = &format!("{file_system}-{step}");
        host.controller.create_published_volume(volume, SIZE_BYTES);
        let path =
            host.get_path(volume, if file_system == "block" { "target" } else { "target/file" });
        for round in 1..=2 {
            let size_bytes = SIZE_BYTES + round * get_growth_bytes(file_system);
            run_call(&|plugin| {
                call!(plugin, node.node_stage_volume(host.build_staging(volume, file_system)))
                    .map(drop)
            });
            run_call(&|plugin| {
                call!(
                    plugin,
                    node.node_publish_volume(host.build_binding(
                        volume,
                        file_system,
                        "target",
                        false
                    ))
                )
                .map(drop)
            });
            if round == 1 {
                fs::write(&path, b"data").unwrap();
            }
            call!(
                host.controller,
                controller.controller_expand_volume(build_expansion(volume, size_bytes))
            )
            .unwrap();
            run_call(&|plugin| {
                call!(
                    plugin,
                    node.node_expand_volume(host.build_growth(volume, "target", size_bytes))
                )
                .map(drop)
            });
            let mut data = [0; 4];
            File::open(&path).unwrap().read_exact(&mut data).unwrap();
            assert_eq!(&data, b"data");
            run_call(&|plugin| {
                call!(plugin, node.node_unpublish_volume(host.build_path_request(volume, "target")))
                    .map(drop)
            });
            run_call(&|plugin| {
                call!(plugin, node.node_unstage_volume(host.build_path_request(volume, "staging")))
                    .map(drop)
            });
            host.assert_unstaged(volume);
        }
        fs::remove_file(host.mapper.get_file_path(volume)).unwrap();
    });
    assert!(step_count >= 6, "{step_count}");
}

#[test]
#[ignore = "needs root: scripts/test-csi"]
fn unfinished_file_system_is_formatted_again_only_under_the_same_export() {
    let host = TestHost::start();
    let plugin = host.start_plugin(|_| {});
    // It leaves what an interrupted mkfs does: no superblock of ext4, or one of xfs that is marked as in progress.
    let script = r#"$program "$@" || exit; for device; do :; done
        case $program in
            mkfs.ext4) dd if=/dev/zero of=$device bs=1024 seek=1 count=1 conv=fsync ;;
            mkfs.xfs) printf '\1' | dd of=$device bs=1 seek=126 conv=fsync ;;
            *) exit ;;
        esac; kill -KILL $PPID"#;
    for file_system in ["ext4", "xfs"] {
        for next_call in ["stage", "unstage", "publish"] {
            let volume = &format!("{file_system}-{next_call}");
            host.controller.create_published_volume(volume, SIZE_BYTES);
            let stage = |plugin: &Plugin| {
                call!(plugin, node.node_stage_volume(host.build_staging(volume, file_system)))
            };
            let unstage = || {
                call!(plugin, node.node_unstage_volume(host.build_path_request(volume, "staging")))
                    .unwrap()
            };
            assert_error(stage(&start_plugin_with_script(&host, script)), Code::Unknown, "");
            if next_call == "unstage" {
                unstage();
            }
            if next_call == "publish" {
                call!(
                    host.controller,
                    controller.controller_unpublish_volume(build_unpublication(volume, ""))
                )
                .unwrap();
                call!(
                    host.controller,
                    controller.controller_publish_volume(build_publication(volume, "controller-1"))
                )
                .unwrap();
                assert_error(stage(&plugin), Code::FailedPrecondition, "no complete file system");
            } else {
                stage(&plugin).unwrap();
            }
            unstage();
            host.assert_unstaged(volume);
        }
    }
}
