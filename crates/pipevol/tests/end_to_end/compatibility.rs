//! Peers of other protocol versions, and hosts without io_uring or `O_DIRECT`.

use std::path::Path;

use pipevol::block_on;
use pipevol_api::{NodeRole, TlsCredential, allow_role};
use pipevol_io::TlsSocket;
use pipevol_protocol::PROTOCOL_VERSIONS;
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::harness::*;

/// Starts `node` under a filter that fails `system_call` with `errno` if it matches `rules`.
fn start_with_failing_call(
    cluster: &TestCluster,
    node: &str,
    (system_call, rules): (i64, Vec<SeccompRule>),
    errno: i32,
) {
    let architecture = std::env::consts::ARCH.try_into().unwrap();
    let (rules, action) = ([(system_call, rules)].into(), SeccompAction::Errno(errno as u32));
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, action, architecture).unwrap();
    // The filter applies to one thread and to the processes that it starts.
    std::thread::scope(|scope| {
        scope.spawn(|| {
            seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
            cluster.start_nodes(&[node]).unwrap();
        });
    });
}

#[test]
fn replicas_work_on_tmpfs_and_where_io_uring_or_direct_io_fails() {
    // Unlike a device, tmpfs does not use either by default.
    for (directory, is_device) in [(env!("CARGO_TARGET_TMPDIR"), true), ("/dev/shm", false)] {
        let options = "overrides.replica-3 = { disk_engine = 'threads', direct_io = false }";
        let cluster = TestCluster::start_in_directory(Path::new(directory), options);
        let restart_with_filters = || {
            cluster.kill_all_nodes().unwrap();
            let setup = (libc::SYS_io_uring_setup, Vec::new());
            start_with_failing_call(&cluster, "replica-1", setup, libc::EPERM);
            let flag = libc::O_DIRECT as u64;
            let has_flag = SeccompCondition::new(
                2,
                SeccompCmpArgLen::Dword,
                SeccompCmpOp::MaskedEq(flag),
                flag,
            );
            let open = (libc::SYS_openat, vec![SeccompRule::new(vec![has_flag.unwrap()]).unwrap()]);
            start_with_failing_call(&cluster, "replica-2", open, libc::EINVAL);
            cluster.start_stopped_nodes();
        };
        let mut volumes = Vec::new();
        // The first volume's stores are created without the filters, and the second's under them.
        for (name, pattern) in [("unfiltered", Pattern(1)), ("filtered", Pattern(2))] {
            volumes.push(cluster.create_named_volume(name, "--size 1G --shards 2"));
            for volume in &volumes {
                write_pattern(&volume.uri, LOAD_BYTES..8 * MIB, pattern);
            }
            restart_with_filters();
            for volume in &volumes {
                assert_pattern(&volume.uri, LOAD_BYTES..8 * MIB, pattern);
            }
        }
        for volume in &volumes {
            write_pattern(&volume.uri, LOAD_BYTES..5 * MIB, Pattern(3));
            volume.assert_converged();
        }
        for (node, feature) in [("replica-1", "io_uring"), ("replica-2", "direct I/O")] {
            let log = cluster.read_log_tail(node, usize::MAX).unwrap();
            assert_eq!(log.contains(&format!("{feature} is unavailable")), is_device, "{log}");
        }
    }
}

#[test]
fn controller_opens_a_store_only_on_a_replica_with_a_common_protocol_version() {
    let cluster = TestCluster::start_with_options("replica_count = 1");
    let volume = cluster.create_named_volume("db", "--size 1G --replicas 1 --shards 1");
    cluster.stop_node("replica-1").unwrap();
    let credential_path = cluster.get_config_path("replica-1").with_file_name("tls.pem");
    let credential = TlsCredential::load(&credential_path).unwrap();
    let tls = credential.build_server_config(allow_role(NodeRole::Controller));
    let address = cluster.get_node("replica-1").unwrap().address;
    // Answers one hello as a replica of a later release. Returns whether a request follows.
    let receives_request = async |lowest_version: u16| -> std::io::Result<bool> {
        let (socket, _) = TcpListener::bind(address).await?.accept().await?;
        let (mut socket, _) = TlsSocket::accept(socket, tls.clone()).await?;
        assert_eq!(socket.read_u16_le().await?..=socket.read_u16_le().await?, PROTOCOL_VERSIONS);
        let [_, grant_length] = socket.read_u16_le().await?.to_le_bytes();
        socket.read_exact(&mut vec![0; grant_length.into()]).await?;
        let hello = [lowest_version.to_le_bytes(), u16::MAX.to_le_bytes(), [1, 0]];
        socket.write_all(hello.as_flattened()).await?;
        Ok(socket.read_u8().await.is_ok())
    };
    let negotiate = |lowest_version| {
        let negotiation =
            async { tokio::time::timeout(WAIT_TIMEOUT, receives_request(lowest_version)).await };
        block_on(negotiation).unwrap()
    };
    let version = *PROTOCOL_VERSIONS.end();
    assert!(!wait_until(|| negotiate(version + 1), Result::is_ok).unwrap());
    assert!(wait_until(|| negotiate(version), Result::is_ok).unwrap());
    cluster.start_stopped_nodes();
    write_pattern(&volume.uri, 0..MIB, Pattern(1));
}
