//! The procedure of docs/deployment.md, with one directory for each host.

use std::fs;
use std::process::{Command, Stdio};

use pipevol::cluster::{PortReservation, reserve_ports};
use pipevol_api::{
    CertificateAuthority, Claims, ControllerConfig, NodeIdentity, NodeRole, Subject, TlsCredential,
    load_config,
};
use tempfile::TempDir;

use crate::harness::*;

struct Deployment {
    daemons: Vec<ChildProcess>,
    ports: Vec<PortReservation>,
    directory: TempDir,
    /// The `LD_PRELOAD` of the daemons that start.
    preloaded_library: &'static str,
}

/// Sets the date of a process one year back.
const OLD_DATE_SOURCE: &str = r"
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec -= 365 * 86400;
    return result;
}";

impl Deployment {
    fn new() -> Self {
        let directory = TempDir::new_in("/tmp").unwrap();
        Self {
            daemons: Vec::new(),
            ports: reserve_ports(8).unwrap(),
            directory,
            preloaded_library: "",
        }
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = build_pipevol_command(self.directory.path(), arguments);
        command.env("PIPEVOL_CONFIG", "host-0/client.toml");
        command
    }

    fn build_tool_command(&self, program: &str, arguments: &str) -> Command {
        let mut command = build_command(program, arguments);
        command.current_dir(&self.directory).env("HOME", self.directory.path());
        command
    }

    #[track_caller]
    fn run_command(&self, arguments: &str) -> String {
        self.build_command(arguments).expect_success()
    }

    fn format_host_flags(&self, index: usize) -> String {
        let port = self.ports[index].address.port();
        format!("--host host-{index} --ip 127.0.0.1 --port {port} --data-dir host-{index}")
    }

    fn build_join_command(&self, index: usize, role: &str, token: &str) -> Command {
        let (manager, flags) = (self.ports[0].address, self.format_host_flags(index));
        self.build_command(&format!(
            "node join https://{manager} --token {token} --role {role} {flags}"
        ))
    }

    fn read_file(&self, path: &str) -> String {
        fs::read_to_string(self.directory.path().join(path)).unwrap()
    }

    fn write_file(&self, path: &str, text: &str) {
        fs::write(self.directory.path().join(path), text).unwrap();
    }

    fn replace_text(&self, path: &str, old_text: &str, new_text: &str) {
        assert_contains(self.read_file(path), old_text);
        self.write_file(path, &self.read_file(path).replace(old_text, new_text));
    }

    /// Returns the process id.
    fn spawn_daemon(&mut self, index: usize, role: &str) -> u32 {
        let path = self.directory.path().join(format!("host-{index}/{role}.log"));
        let log = fs::File::create(path).unwrap();
        let mut command = Command::new(EXECUTABLE);
        command.args([role, &format!("--config=host-{index}/{role}.toml")]);
        command
            .env("LD_PRELOAD", self.preloaded_library)
            .stdout(log.try_clone().unwrap())
            .stderr(log);
        self.daemons.push(ChildProcess::spawn(command.current_dir(&self.directory)));
        self.daemons[self.daemons.len() - 1].0.id()
    }

    fn start_daemon(&mut self, index: usize, role: &str) {
        let pid = self.spawn_daemon(index, role);
        let mut show = self.build_command(&format!("node show host-{index}-{role} --json"));
        wait_until(
            || serde_json::from_slice(&show.output().unwrap().stdout).unwrap_or_default(),
            |node: &serde_json::Value| node["state"] == "up" && node["pid"] == pid,
        );
    }
}

#[test]
fn joined_nodes_serve_io_over_tls_only_to_the_holder_of_the_export_credential() {
    let mut deployment = Deployment::new();
    let init = format!("cluster init {}", deployment.format_host_flags(0));
    deployment.run_command(&init);
    deployment.build_command(&init).expect_failure("already exists");
    deployment.start_daemon(0, "manager");
    let token = deployment.run_command("cluster token --max-nodes 4");
    for (index, role) in [(1, "replica"), (2, "replica"), (3, "replica"), (4, "controller")] {
        deployment.build_join_command(index, role, &token).expect_success();
        let path = format!("host-{index}/{role}.toml");
        deployment.replace_text(&path, "encrypt_loopback = false", "encrypt_loopback = true");
        deployment.start_daemon(index, role);
    }
    let attach_volume = |name: &str, index: usize, directory: &str| {
        let address = deployment.ports[index].address;
        deployment
            .run_command(&format!("volume attach {name} --listen {address} --tls-dir {directory}"))
    };
    deployment.run_command("volume create db --size 8M");
    deployment.run_command("volume create other --size 8M");
    attach_volume("other", 6, "other-tls");
    attach_volume("db", 5, "detached-tls");
    deployment.run_command("volume detach db");
    let uri = attach_volume("db", 5, "db-tls");

    let image: String = (0..MIB).map(|index| format!("{index:08}")).collect();
    deployment.write_file("source", &image);
    let full_uri = format!("{uri}?tls-certificates=db-tls");
    deployment.build_tool_command("nbdcopy", &format!("source {full_uri}")).expect_success();
    let port = deployment.ports[5].address.port();
    let comparison = format!(
        "compare --object tls-creds-x509,id=tls,endpoint=client,dir=db-tls --image-opts \
         driver=nbd,host=127.0.0.1,port={port},export=db,tls-creds=tls driver=file,filename=source"
    );
    deployment.build_tool_command("qemu-img", &comparison).expect_success();
    deployment.run_command("volume verify db");

    fs::create_dir(deployment.directory.path().join("no-key")).unwrap();
    deployment.write_file("no-key/ca-cert.pem", &deployment.read_file("db-tls/ca-cert.pem"));
    deployment.build_tool_command("nbdinfo", &full_uri).expect_success();
    for directory in ["other-tls", "detached-tls", "no-key"] {
        let refused_uri = format!("{uri}?tls-certificates={directory}");
        deployment.build_tool_command("nbdinfo", &refused_uri).expect_failure("gnutls");
    }
    build_qemu_io_command(&uri.replace("nbds:", "nbd:"), &["read 0 1"])
        .expect_failure("requires TLS");
}

#[test]
fn join_needs_a_current_token_for_that_node_from_that_cluster() {
    let mut deployment = Deployment::new();
    deployment.build_command("cluster init --host localhost --data-dir x").expect_failure("--ip");
    deployment.run_command(&format!("cluster init {}", deployment.format_host_flags(0)));
    deployment.start_daemon(0, "manager");
    let create_token = |flags: &str| deployment.run_command(&format!("cluster token {flags}"));
    let (token, named_token) = (create_token(""), create_token("--node host-1-controller"));
    for (role, refused_token, cause) in [
        ("controller", create_token("--lifetime 1ms"), "expired"),
        ("controller", format!("0{token}"), "UnknownIssuer"),
        ("manager", token.replace(":nodes:", ":managers:"), "no valid credential"),
        ("manager", token.clone(), "does not admit"),
        ("replica", named_token.clone(), "does not admit"),
        ("manager", create_token("--manager"), "needs etcd"),
    ] {
        deployment.build_join_command(1, role, &refused_token).expect_failure(cause);
    }
    let mut join = deployment.build_join_command(2, "replica", &token);
    join.args(["--disks", "a,a/"]).expect_failure("twice");
    let mut join = deployment.build_join_command(2, "replica", &token);
    join.args(["--disks", "/mnt/a, /mnt/b"]).expect_success();
    assert_contains(deployment.read_file("host-2/replica.toml"), r#"["/mnt/a", "/mnt/b"]"#);

    deployment.build_join_command(1, "controller", &token).expect_failure("admitted its 1 node");
    let token = create_token("");
    deployment.build_join_command(1, "controller", &token).expect_success();
    deployment.start_daemon(1, "controller");
    deployment.daemons.pop();
    deployment.write_file("host-1/controller.pem", "");
    deployment.build_join_command(1, "controller", &token).expect_failure("already exists");
    deployment.build_join_command(1, "controller", &named_token).expect_success();
    let pem_with_bom = format!("\u{feff}{}", deployment.read_file("host-1/controller.pem"));
    deployment.write_file("host-1/controller.pem", &pem_with_bom);
    deployment.start_daemon(1, "controller");
    assert_contains(deployment.run_command("events"), "node host-1-controller: join as controller");
    deployment.replace_text("host-0/client.toml", "https:", "http:");
    deployment.build_command("status").expect_failure("no manager is available");
}

#[test]
fn node_restarts_after_its_first_certificate_and_that_of_the_manager_have_expired() {
    let mut deployment = Deployment::new();
    deployment.run_command(&format!("cluster init {}", deployment.format_host_flags(0)));
    deployment.replace_text("host-0/manager.toml", "_ms = 7776000000", "_ms = 10000");
    deployment.start_daemon(0, "manager");
    let token = deployment.run_command("cluster token");
    deployment.build_join_command(1, "controller", &token).expect_success();
    deployment.start_daemon(1, "controller");
    std::thread::sleep(std::time::Duration::from_secs(12));
    deployment.daemons.pop();
    deployment.start_daemon(1, "controller");
}

#[test]
fn node_that_started_with_an_old_date_returns_and_accepts_a_lower_certificate_lifetime() {
    let mut deployment = Deployment::new();
    deployment.write_file("old_date.c", OLD_DATE_SOURCE);
    deployment.build_tool_command("cc", "-shared -fPIC -o old_date.so old_date.c").expect_success();
    deployment.run_command(&format!("cluster init {}", deployment.format_host_flags(0)));
    deployment.start_daemon(0, "manager");
    let token = deployment.run_command("cluster token");
    deployment.build_join_command(1, "controller", &token).expect_success();
    let config: ControllerConfig =
        load_config(&deployment.directory.path().join("host-1/controller.toml")).unwrap();
    let path = deployment.directory.path().join("host-1").join(config.cluster.credential_file);
    let get_expiry_time_ms = || TlsCredential::load(&path).unwrap().get_expiry_time_ms().unwrap();
    let initial_expiry_time_ms = get_expiry_time_ms();

    deployment.daemons.clear();
    deployment.preloaded_library = "./old_date.so";
    // The command-line tool has the right date, and so refuses this manager's certificate.
    deployment.spawn_daemon(0, "manager");
    deployment.spawn_daemon(1, "controller");
    let is_refused =
        || deployment.read_file("host-1/controller.log").contains("would expire sooner");
    wait_until(
        || is_refused() || get_expiry_time_ms() != initial_expiry_time_ms,
        |is_done| *is_done,
    );
    assert_eq!(get_expiry_time_ms(), initial_expiry_time_ms);

    deployment.daemons.clear();
    deployment.preloaded_library = "";
    deployment.replace_text("host-0/manager.toml", "_ms = 7776000000", "_ms = 86400000");
    deployment.start_daemon(0, "manager");
    deployment.start_daemon(1, "controller");
    wait_until(get_expiry_time_ms, |time_ms| *time_ms < initial_expiry_time_ms);
}

#[test]
fn client_config_reaches_a_manager_by_name_when_its_address_is_outdated() {
    let mut deployment = Deployment::new();
    let [address, unused_address] = [0, 1].map(|index| deployment.ports[index].address.to_string());
    let flags = deployment.format_host_flags(0).replace("--host host-0", "--host localhost");
    deployment.run_command(&format!("cluster init --name host-0-manager {flags}"));
    deployment.start_daemon(0, "manager");
    deployment.replace_text("host-0/client.toml", &address, &unused_address);
    assert_contains(deployment.run_command("node list"), "host-0-manager");
}

#[test]
fn joined_manager_takes_over_through_an_etcd_that_requires_tls() {
    let mut deployment = Deployment::new();
    let subject =
        Subject::Node(NodeIdentity { role: NodeRole::Manager, name: "etcd".into(), serial: 0 });
    let claims = Claims { subject, tls_names: vec!["127.0.0.1".into()] };
    let issued = CertificateAuthority::generate().issue_credential(&claims, None).unwrap();
    deployment.write_file("ca.pem", &issued.ca_certificate);
    deployment.write_file("cert.pem", &issued.certificate);
    deployment.write_file("key.pem", issued.private_key.expose());
    let url = format!("https://{}", deployment.ports[6].address);
    let peer_url = format!("http://{}", deployment.ports[7].address);
    let arguments = format!(
        "--listen-client-urls {url} --advertise-client-urls {url} --listen-peer-urls {peer_url} \
         --initial-advertise-peer-urls {peer_url} --initial-cluster default={peer_url} \
         --client-cert-auth --trusted-ca-file ca.pem --cert-file cert.pem --key-file key.pem"
    );
    let mut etcd = Command::new("etcd");
    etcd.args(arguments.split(' ')).current_dir(&deployment.directory).stderr(Stdio::null());
    deployment.daemons.push(ChildProcess::spawn(etcd.stdout(Stdio::null())));
    deployment.run_command(&format!(
        "cluster init {} --etcd {url} --etcd-ca ca.pem --etcd-cert cert.pem --etcd-key key.pem",
        deployment.format_host_flags(0)
    ));
    deployment.start_daemon(0, "manager");
    let token = deployment.run_command("cluster token");
    deployment.build_join_command(2, "controller", &token).expect_success();
    deployment.start_daemon(2, "controller");
    let token = deployment.run_command("cluster token --manager");
    deployment.build_join_command(1, "manager", &token).expect_success();
    deployment.start_daemon(1, "manager");
    deployment.run_command("status --config host-1/client.toml");

    // The configs of the client and of the controller list only the first manager.
    let cache_path = deployment.directory.path().join("host-2/controller.pem.managers");
    wait_until(|| cache_path.exists(), |exists| *exists);
    deployment.daemons.drain(1..3);
    deployment.start_daemon(2, "controller");
}

#[test]
fn operator_files_are_written_again_from_the_manager_config() {
    let mut deployment = Deployment::new();
    let init = format!("cluster init {}", deployment.format_host_flags(0));
    deployment.run_command(&init);
    let config = deployment.read_file("host-0/manager.toml");
    fs::remove_file(deployment.directory.path().join("host-0/client.toml")).unwrap();
    deployment.run_command(&init);
    assert_eq!(deployment.read_file("host-0/manager.toml"), config);
    deployment.start_daemon(0, "manager");
}
