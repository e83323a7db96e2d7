//! Credentials and malformed traffic on the ports of a local cluster.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use pipevol::block_on;
use pipevol::cluster::reserve_ports;
use pipevol_api::*;

use crate::harness::*;

#[test]
fn api_over_tls_needs_a_current_operator_certificate_and_a_token() {
    let cluster = TestCluster::start_with_options("replica_count = 1");
    let config: ManagerConfig = load_config(&cluster.get_config_path("manager-1")).unwrap();
    let ManagerCredentials { authority, admin_token, .. } = &config.credentials;
    let issue =
        |subject: Subject, lifetime| authority.issue_credential(&subject.into(), lifetime).unwrap();
    let operator = issue(Subject::Operator, None);
    let expired = issue(Subject::Operator, Some(Duration::ZERO));
    let foreign =
        CertificateAuthority::generate().issue_credential(&Subject::Operator.into(), None);
    let foreign =
        IssuedCredential { ca_certificate: operator.ca_certificate.clone(), ..foreign.unwrap() };
    let node = NodeIdentity { role: NodeRole::Controller, name: "controller-1".into(), serial: 1 };
    let tenant = Subject::ExportClient {
        volume: Default::default(),
        export_id: pipevol_protocol::ExportId(1),
    };
    // Validity has a resolution of one second.
    std::thread::sleep(Duration::from_secs(2));
    let managers = vec![format!("https://{}", config.node.listen)];
    for (credential, token, expected_code) in [
        (&operator, admin_token, None),
        (&operator, &Secret::generate(), Some(ErrorCode::Unauthenticated)),
        (&issue(tenant, None), admin_token, Some(ErrorCode::Unauthenticated)),
        (&issue(Subject::Node(node), None), admin_token, Some(ErrorCode::PermissionDenied)),
        (&expired, admin_token, Some(ErrorCode::Unavailable)),
        (&foreign, admin_token, Some(ErrorCode::Unavailable)),
        (&operator, admin_token, None),
    ] {
        let tls_credential = Some(Secret::new(credential.format_pem()));
        let config =
            ClientConfig { managers: managers.clone(), token: token.clone(), tls_credential };
        let result = block_on(Client::new(&config).unwrap().get_status());
        assert_eq!(result.err().map(|error| error.code), expected_code);
    }

    // A joining node sends no certificate, and without one the admin token has no effect.
    let token = format!("{}:{}", authority.compute_fingerprint().unwrap(), admin_token.expose());
    let request = JoinRequest { role: NodeRole::Replica, name: "new".into(), tls_names: vec![] };
    let error = block_on(join_cluster(&managers, &Secret::new(token), &request)).unwrap_err();
    assert_eq!(error.code, ErrorCode::Unauthenticated);
}

#[test]
fn removed_node_can_neither_register_nor_renew_its_certificate() {
    let cluster = TestCluster::start_with_options("replica_count = 1\nencrypts_loopback = true");
    cluster.stop_node("replica-1").unwrap();
    cluster.run_command("node remove replica-1 --yes");
    cluster.start_nodes(&["replica-1"]).unwrap();
    for failure in ["not registered", "cannot renew"] {
        wait_until(
            || cluster.read_log_tail("replica-1", 20).unwrap(),
            |log| log.lines().any(|line| line.contains(failure) && line.contains("was removed")),
        );
    }
}

#[test]
fn node_whose_certificate_expires_during_an_outage_logs_that_it_must_join_again() {
    let cluster = TestCluster::start_with_options("replica_count = 1\nencrypts_loopback = true");
    cluster.kill_all_nodes().unwrap();
    let manager: ManagerConfig = load_config(&cluster.get_config_path("manager-1")).unwrap();
    let replica: ReplicaConfig = load_config(&cluster.get_config_path("replica-1")).unwrap();
    let node = NodeIdentity { role: NodeRole::Replica, name: "replica-1".into(), serial: 1 };
    let lifetime = Some(Duration::from_secs(2));
    let issued =
        manager.credentials.authority.issue_credential(&Subject::Node(node).into(), lifetime);
    let path = cluster.get_config_path("replica-1").with_file_name(replica.cluster.credential_file);
    fs::write(path, issued.unwrap().format_pem()).unwrap();
    // `start_nodes` would issue a new certificate.
    let mut command = std::process::Command::new(EXECUTABLE);
    command.args(["replica", "--config"]).arg(cluster.get_config_path("replica-1"));
    let log = fs::File::create(cluster.get_log_path("replica-1")).unwrap();
    let _daemon = ChildProcess::spawn(command.stdout(log.try_clone().unwrap()).stderr(log));
    wait_until(
        || cluster.read_log_tail("replica-1", 20).unwrap(),
        |log| log.lines().any(|line| line.contains("not registered") && line.contains("node join")),
    );
}

#[test]
fn encrypted_links_reconnect_to_a_restarted_replica_while_the_manager_is_down() {
    let cluster = TestCluster::start();
    cluster.run_command("down");
    cluster.run_command("up --detach --encrypt-loopback");
    let config: ReplicaConfig = load_config(&cluster.get_config_path("replica-1")).unwrap();
    assert!(config.cluster.encrypt_loopback);
    let volume = cluster.create_volume();
    let load = volume.start_load();
    load.wait_for_progress();
    cluster.kill_node("manager-1").unwrap();
    cluster.kill_node("replica-1").unwrap();
    cluster.run_command("up --detach --only replica-1");
    load.wait_for_progress();
    load.stop_without_errors();
    cluster.run_command("up --detach");
    volume.assert_converged();
}

#[test]
fn idle_and_malformed_connections_lock_no_client_out_of_an_export() {
    let cluster = TestCluster::start_with_options("replica_count = 1");
    let ports = reserve_ports(1).unwrap();
    let address = ports[0].address;
    cluster.run_command("volume create db --size 1M --replicas 1");
    let uri = cluster.run_command(&format!("volume attach db --listen {address} --tls-dir tls"));
    let start_tls = b"\0\0\0\x01IHAVEOPT\0\0\0\x05\0\0\0\0";
    let oversized_record = [22, 3, 3, 0xff, 0xff];
    let inputs = [
        &[0xff; 999][..],
        &oversized_record,
        start_tls,
        &[&start_tls[..], &oversized_record].concat(),
    ];
    let mut sockets = Vec::from_iter((0..200).map(|_| TcpStream::connect(address).unwrap()));
    for address in cluster.list_nodes().iter().map(|node| node.address).chain([address]) {
        for input in inputs {
            sockets.push(TcpStream::connect(address).unwrap());
            sockets.last().unwrap().write_all(input).unwrap();
        }
    }
    let mut command = build_command("nbdcopy", &format!("{uri}?tls-certificates=tls null:"));
    command.current_dir(cluster.get_directory()).expect_success();
    cluster.run_command("volume verify db");
    let descriptors = format!("/proc/{}/fd", cluster.get_pid("controller-1").unwrap());
    let targets = std::fs::read_dir(descriptors)
        .unwrap()
        .flatten()
        .flat_map(|entry| entry.path().read_link());
    assert!(targets.filter(|target| target.to_string_lossy().starts_with("socket:")).count() < 200);
}

#[test]
fn tls12_client_needs_the_certificate_of_its_export() {
    let cluster = TestCluster::start_with_options("replica_count = 1");
    let ports = reserve_ports(2).unwrap();
    for (name, port) in ["db", "other"].iter().zip(&ports) {
        let address = port.address;
        cluster.run_command(&format!("volume create {name} --size 1M --replicas 1"));
        cluster.run_command(&format!("volume attach {name} --listen {address} --tls-dir {name}"));
    }
    let (host, port) = (ports[0].address.ip(), ports[0].address.port());
    let build_client = |directory: &str| {
        // The priority string is that of `nbd-client`.
        let arguments = format!(
            "--object tls-creds-x509,id=tls,endpoint=client,dir={directory},\
             priority=NORMAL:-VERS-TLS-ALL:+VERS-TLS1.2 \
             --image-opts driver=nbd,host={host},port={port},tls-creds=tls"
        );
        let mut command = build_command("qemu-io", &arguments);
        command.args(["-c", "write -P 7 0 1M", "-c", "read -P 7 0 1M"]);
        command.current_dir(cluster.get_directory());
        command
    };
    build_client("db").expect_success();
    build_client("other").expect_failure("TLS");
    let read_log = || cluster.read_log_tail("controller-1", 20).unwrap();
    wait_until(read_log, |log| log.contains("refused an NBD client"));
}

#[test]
fn attach_overwrites_only_the_credential_of_the_same_export() {
    let cluster = TestCluster::start_with_options("replica_count = 1");
    let ports = reserve_ports(2).unwrap();
    cluster.run_command("volume create db --size 1M --replicas 1");
    cluster.run_command("snapshot create db@first");
    let attach = format!("volume attach db --listen {} --tls-dir tls", ports[0].address);
    let directory = cluster.get_directory().join("tls");
    cluster.run_command(&attach);
    cluster.run_command(&attach);
    fs::remove_file(directory.join("export-name")).unwrap();
    cluster.run_command(&attach);

    let key = fs::read(directory.join("client-key.pem")).unwrap();
    let other = format!("snapshot attach db@first --listen {} --tls-dir tls", ports[1].address);
    cluster.build_command(&other).expect_failure("not for db@first");
    assert!(cluster.build_command("snapshot list db").expect_json()[0]["uri"].is_null());
    fs::remove_file(directory.join("export-name")).unwrap();
    fs::copy(directory.join("ca-cert.pem"), directory.join("client-cert.pem")).unwrap();
    cluster.build_command(&attach).expect_failure("not for db");
    assert_eq!(fs::read(directory.join("client-key.pem")).unwrap(), key);
}
