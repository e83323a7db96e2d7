//! `pipevol up` and `pipevol down`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

use pipevol::cluster::LocalCluster;
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::*;

/// A home directory in which the commands under test start a cluster. Dropping it kills the nodes.
struct Home {
    directory: TempDir,
    data_dir: PathBuf,
}

impl Home {
    fn new(relative_data_dir: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        Self { data_dir: directory.path().join(relative_data_dir), directory }
    }

    /// Selects the cluster with `--data-dir` or `--config`, whichever the command takes.
    fn build_command(&self, arguments: &str) -> Command {
        let mut command = build_pipevol_command(self.directory.path(), arguments);
        let data_dir = self.data_dir.strip_prefix(&self.directory).unwrap();
        match arguments.split(' ').next() {
            Some("up" | "down") => command.arg("--data-dir").arg(data_dir),
            _ => command.arg("--config").arg(data_dir.join("client.toml")),
        };
        command
    }

    #[track_caller]
    fn run_command(&self, arguments: &str) -> String {
        self.build_command(arguments).expect_success()
    }

    fn open_cluster(&self) -> LocalCluster {
        LocalCluster::open(&self.data_dir, EXECUTABLE).unwrap()
    }

    fn list_running_nodes(&self) -> Vec<String> {
        let cluster = self.open_cluster();
        let names = cluster.list_nodes().iter().map(|node| node.name.clone());
        names.filter(|name| cluster.get_pid(name).is_some()).collect()
    }

    fn list_node_fields(&self, field: &str) -> Vec<Value> {
        let nodes = self.build_command("node list").expect_json();
        nodes.as_array().unwrap().iter().map(|node| node.get(field).unwrap().clone()).collect()
    }

    /// Runs `pipevol up` without flags, and returns it and its output once the cluster is ready.
    fn start_in_foreground(&self) -> (ChildProcess, String) {
        let path = self.directory.path().join("output");
        let file = File::create(&path).unwrap();
        let mut command = Command::new(EXECUTABLE);
        command.arg("up").env("HOME", self.directory.path()).env_remove("PIPEVOL_CONFIG");
        let child = ChildProcess::spawn(command.stdout(file.try_clone().unwrap()).stderr(file));
        (child, wait_until(|| fs::read_to_string(&path).unwrap(), |text| text.contains("Ctrl-C")))
    }
}

impl Drop for Home {
    fn drop(&mut self) {
        if let Ok(cluster) = LocalCluster::open(&self.data_dir, EXECUTABLE) {
            cluster.stop().unwrap();
            inspect_logs(&cluster);
        }
    }
}

#[test]
fn foreground_cluster_serves_a_demo_volume_and_keeps_it() {
    let home = Home::new(".pipevol");
    let (mut up, output) = home.start_in_foreground();
    let find_line = |prefix| output.lines().map(str::trim).find(|line| line.starts_with(prefix));
    let uri = find_line("nbd+unix:///demo?socket=").unwrap();
    let fio_command = format!("{} --size=2M", find_line("fio ").unwrap());
    build_command("sh", "-c").arg(fio_command).expect_success();
    write_pattern(uri, 0..MIB, Pattern(1));
    home.build_command("up").expect_failure("already runs");

    home.open_cluster().kill_node("replica-2").unwrap();
    wait_until(|| home.list_running_nodes(), |names| names.len() == 5);
    send_signal(up.0.id(), Signal::INT);
    up.wait_for_success();
    assert!(home.list_running_nodes().is_empty());

    let (mut up, output) = home.start_in_foreground();
    assert_contains(output, uri);
    assert_pattern(uri, 0..MIB, Pattern(1));
    let run_with_defaults =
        |arguments| build_pipevol_command(home.directory.path(), arguments).expect_success();
    assert_contains(run_with_defaults("volume list"), "demo");
    run_with_defaults("down");
    up.wait_for_success();
    assert!(home.list_running_nodes().is_empty());
}

#[test]
fn detached_cluster_keeps_its_flags_and_starts_only_stopped_nodes() {
    let home = Home::new("cluster");
    home.run_command("up --detach --nodes 4 --controllers 2 --fault-injection");
    assert_eq!(home.build_command("volume list").expect_json(), json!([]));
    let roles = ["controller", "controller", "manager", "replica", "replica", "replica", "replica"];
    assert_eq!(home.list_node_fields("role"), roles);
    assert_eq!(home.list_node_fields("state"), ["up"; 7]);
    for field in ["name", "address", "pid", "data_dir", "host", "rack"] {
        let values: BTreeSet<_> =
            home.list_node_fields(field).iter().map(Value::to_string).collect();
        assert_eq!(values.len(), 7, "{field}");
    }
    for name in ["", "client.toml", "cluster.toml", "nodes", "nodes/replica-1/log"] {
        let mode = fs::metadata(home.data_dir.join(name)).unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{name}");
    }

    let (addresses, pids) = (home.list_node_fields("address"), home.list_node_fields("pid"));
    send_signal(home.open_cluster().get_pid("replica-4").unwrap(), Signal::KILL);
    home.run_command("up --detach");
    let new_pids = home.list_node_fields("pid");
    assert!(new_pids[..6] == pids[..6] && new_pids[6] != pids[6], "{pids:?}, {new_pids:?}");
    home.run_command("fault set replica-4 --latency 100us");

    home.open_cluster().pause_node("replica-1").unwrap();
    home.run_command("up --detach");
    home.run_command("down");
    assert!(home.list_running_nodes().is_empty());
    assert!(home.open_cluster().read_log_tail("replica-1", 1).unwrap().ends_with("stopped"));
    home.run_command("down");

    home.run_command("up --detach --only replica-2,controller-1");
    assert_eq!(home.list_running_nodes(), ["controller-1", "replica-2"]);
    home.run_command("up --detach --nodes 5");
    assert_eq!(home.list_node_fields("address")[..7], addresses);
    assert_eq!(home.list_node_fields("state"), ["up"; 8]);
}

#[test]
fn clusters_in_long_and_unusual_directories_run_side_by_side() {
    let homes = [&"long/".repeat(40), "a b'\"$x?&#%é"].map(Home::new);
    let uris = homes.each_ref().map(|home| {
        home.run_command("up --detach");
        let name = "v".repeat(63);
        home.run_command(&format!("volume create {name} --size 4T"));
        home.run_command(&format!("volume attach {name}"))
    });
    for uri in &uris {
        build_qemu_io_command(uri, &["read -P 0 3T 4k", "write -P 1 3T 4k"]).expect_success();
        let size = build_command("nbdinfo", "--size").arg(uri).expect_success();
        assert_eq!(size, (4_u64 << 40).to_string());
    }
    homes[0].run_command("down");
    homes[0].run_command("up --detach");
    for uri in &uris {
        assert_eq!(read_block(uri, 3 << 40).unwrap(), [1; 4096]);
    }
}

#[test]
fn commands_in_a_copy_of_a_running_cluster_do_not_affect_the_original() {
    // The space in the path moves the sockets out of the directory.
    let [original, copy] = ["a cluster"; 2].map(Home::new);
    original.run_command("up --detach --nodes 1");
    original.run_command("volume create db --size 1G --replicas 1");
    let uri = original.run_command("volume attach db");
    let cluster = original.open_cluster();
    let nodes = original.list_running_nodes();
    nodes.iter().for_each(|node| cluster.pause_node(node).unwrap());
    build_command("cp", "--archive").args([&original.data_dir, &copy.data_dir]).expect_success();
    nodes.iter().for_each(|node| cluster.resume_node(node).unwrap());

    copy.run_command("down");
    copy.build_command("up --detach").expect_failure("another process listens");
    assert_eq!(original.list_running_nodes(), nodes);
    write_pattern(&uri, 0..MIB, Pattern(1));
}

#[test]
fn startup_failures_name_their_cause() {
    let home = Home::new("cluster");
    home.build_command("down").expect_failure("holds no local cluster");
    home.build_command("up --detach --managers 3").expect_failure("--etcd");
    home.build_command("up --detach --nodes 0").expect_failure("1 to 1000 replica nodes");
    File::create(home.data_dir.join("client.toml")).unwrap();
    home.build_command("up --detach").expect_failure("client.toml of another cluster");
    fs::remove_file(home.data_dir.join("client.toml")).unwrap();
    home.run_command("up --detach --nodes 2");
    home.build_command("fault set replica-1 --latency 1ms").expect_failure("--fault-injection");
    home.build_command("up --detach --nodes 1").expect_failure("cannot shrink");
    home.build_command("up --detach --only replica-3").expect_failure("replica-1 to replica-2");
    let definition_path = home.data_dir.join("cluster.toml");
    let definition = fs::read_to_string(&definition_path).unwrap();
    fs::write(&definition_path, format!("{definition}\n[options.overrides.replicas]\n")).unwrap();
    home.build_command("up --detach").expect_failure(r#"overrides for "replicas""#);
    fs::write(&definition_path, definition).unwrap();

    let cluster = home.open_cluster();
    cluster.stop_node("replica-1").unwrap();
    fs::remove_dir_all(cluster.get_data_dir("replica-1")).unwrap();
    File::create(cluster.get_data_dir("replica-1")).unwrap();
    home.build_command("up --detach").expect_failure("replica-1 exited during startup");
    let _listener = TcpListener::bind(cluster.get_node("replica-1").unwrap().address).unwrap();
    home.build_command("up --detach").expect_failure("another process listens");
}

#[test]
fn removed_node_rejoins_only_without_its_data() {
    let home = Home::new("cluster");
    home.run_command("up --detach --nodes 2");
    home.run_command("node remove replica-2 --yes");
    home.run_command("down");
    home.run_command("up --detach");
    assert_eq!(home.list_running_nodes(), ["manager-1", "controller-1", "replica-1"]);
    fs::remove_dir_all(home.open_cluster().get_data_dir("replica-2")).unwrap();
    home.run_command("up --detach");
    assert_eq!(home.list_node_fields("state"), ["up"; 4]);
}
