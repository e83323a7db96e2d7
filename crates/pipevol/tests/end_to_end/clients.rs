//! fio, QEMU and libnbd against a volume.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use pipevol::cluster::reserve_ports;
use pipevol_bench::BlockClient;

use crate::harness::*;

#[test]
fn data_of_standard_clients_survives_down_and_up() {
    let cluster = TestCluster::start();
    let volume = cluster.create_named_volume("db", "--size 64M");
    let uri = &volume.uri;
    let run_fio = |flags: &str| {
        let job = "--name=job --ioengine=nbd --rw=randwrite --bs=4k --iodepth=64 --offset=48M \
                   --size=16M --verify=crc32c --verify_state_save=0";
        build_command("fio", &format!("{job} {flags} --uri={uri}")).expect_success()
    };
    let [input, output] = ["input", "output"].map(|name| cluster.get_directory().join(name));
    fs::write(&input, Pattern(1).generate_bytes(0..8 * MIB)).unwrap();

    build_command("nbdcopy", "--flush").arg(&input).arg(uri).expect_success();
    let writes = ["write -P 7 8M 32M", "write -f -P 9 9000001 5000", "write -z 10M 1M"];
    build_qemu_io_command(uri, &writes).expect_success();
    assert_contains(run_fio(""), "READ:");
    cluster.run_command("down");
    cluster.run_command("up --detach");

    assert_contains(run_fio("--verify_only"), "READ:");
    let reads = [
        "read -P 7 8M 611393",
        "read -P 9 9000001 5000",
        "read -P 7 9005001 4096",
        "read -P 0 10M 1M",
        "read -P 7 11M 29M",
    ];
    build_qemu_io_command(uri, &reads).expect_success();
    build_qemu_io_command(uri, &["read -P 8 11M 4k"]).expect_failure("");
    build_command("nbdcopy", uri).arg(&output).expect_success();
    assert!(fs::read(&output).unwrap().starts_with(&fs::read(&input).unwrap()));
    build_command("qemu-img", "compare -f raw -F raw").arg(&output).arg(uri).expect_success();
    assert_contains(cluster.run_command("volume verify db"), "identical");
}

#[test]
fn export_is_private_and_serves_sixteen_connections() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    let socket_path = volume.uri.strip_prefix("nbd+unix:///db?socket=").unwrap();
    assert_eq!(fs::metadata(socket_path).unwrap().permissions().mode() & 0o077, 0);

    let info = build_command("nbdinfo", &volume.uri).expect_json();
    assert_eq!(info["exports"][0]["export-size"], 1 << 30);
    for capability in ["can_multi_conn", "can_flush", "can_fua", "can_trim", "can_zero"] {
        assert_eq!(info["exports"][0][capability], true, "{capability}");
    }
    let listing = build_command("nbdinfo", "--list").arg(&volume.uri).expect_json();
    assert_eq!(listing["exports"][0]["export-name"], "db");

    let mut clients: Vec<_> = (0..16).map(|_| BlockClient::connect(&volume.uri).unwrap()).collect();
    for (index, client) in clients.iter_mut().enumerate() {
        assert_eq!(client.read_at(0, 1).unwrap(), [index as u8]);
        client.write_at(0, &[index as u8 + 1]).unwrap();
    }
}

#[test]
fn tcp_export_returns_at_its_address_after_a_restart() {
    let cluster = TestCluster::start();
    let ports = reserve_ports(1).unwrap();
    let address = ports[0].address;
    cluster.run_command("volume create db --size 1G");
    let uri = cluster.run_command(&format!("volume attach db --frontend nbd --listen {address}"));
    assert_eq!(uri, format!("nbd://{address}/db"));
    build_qemu_io_command(&uri, &["write -P 3 0 1M"]).expect_success();
    cluster.kill_node("controller-1").unwrap();
    cluster.start_stopped_nodes();
    build_qemu_io_command(&uri, &["read -P 3 0 1M"]).expect_success();
}

#[test]
fn standard_clients_overwrite_blocks_that_other_connections_keep_writing() {
    let cluster = TestCluster::start();
    for kind in [ExportKind::Tcp, ExportKind::Tls] {
        let export = cluster.create_export(kind);
        let port = export.get_port().unwrap();
        let mut options = format!("--image-opts driver=nbd,host=127.0.0.1,port={port}");
        if kind == ExportKind::Tls {
            options += ",tls-creds=tls --object tls-creds-x509,id=tls,endpoint=client,dir=tls";
        }
        let mut qemu_io = build_command("qemu-io", &options);
        let requests = ["-c", "write 0 4k", "-c", "aio_read 0 4k", "-c", "write 512 512"];
        qemu_io.args(requests.repeat(50)).current_dir(cluster.get_directory());
        let job = "--name=job --ioengine=nbd --rw=randrw --size=8k --loops=100 --iodepth=2";
        // fio cannot load certificates.
        let fio = (kind == ExportKind::Tcp)
            .then(|| build_command("fio", &format!("{job} --uri={}", export.uri)));
        let mut other_client = BlockClient::connect(&export.uri).unwrap();
        for mut command in fio.into_iter().chain([qemu_io]) {
            let client = std::thread::spawn(move || command.expect_success());
            while !client.is_finished() {
                other_client.write_at(0, &[1; 8192]).unwrap();
            }
            assert!(!client.join().unwrap().contains("failed"));
        }
    }
}
