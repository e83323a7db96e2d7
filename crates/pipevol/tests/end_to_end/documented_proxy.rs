//! The `qemu-nbd` command that the manual of release 0.5.0 recommends.

use std::process::Command;
use std::time::Duration;

use pipevol_bench::{BlockClient, ClientError};

use crate::harness::*;

const PROXY_COMMAND: &str = "flock --no-fork /run/db.lock qemu-nbd --socket /run/db.sock \
    --discard=unmap --image-opts driver=nbd,server.type=unix,server.path=PATH,reconnect-delay=60";

fn wait_for_connection<T>(connect: impl Fn() -> Result<T, ClientError>) -> T {
    let mut client = None;
    wait_until(|| connect().map(|connected| client = Some(connected)), Result::is_ok).unwrap();
    client.unwrap()
}

#[test]
fn proxy_does_not_resend_a_write_of_its_previous_client() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    let directory = cluster.get_directory().display().to_string();
    let socket_path = volume.uri.split_once("socket=").unwrap().1;
    let script =
        format!("exec {}", PROXY_COMMAND.replace("/run", &directory).replace("PATH", socket_path));
    let start_proxy = || ChildProcess::spawn(Command::new("sh").args(["-c", &script]));
    let uri = format!("nbd+unix:///?socket={directory}/db.sock");

    let _first_proxy = start_proxy();
    let mut old_client = PipelinedClient(wait_for_connection(|| pipevol_bench::connect(&uri)));
    cluster.pause_and_wait("controller-1");
    (0..4).for_each(|index| old_client.queue_write(index * BLOCK_BYTES, 4096, 1));
    old_client.send_requests();
    std::thread::sleep(Duration::from_millis(500));
    drop(old_client);

    let _second_proxy = start_proxy();
    let new_blocks = [2; 4 * 4096];
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut client = wait_for_connection(|| BlockClient::connect(&uri));
            client.write_at(0, &new_blocks).and_then(|()| client.flush()).unwrap();
        });
        std::thread::sleep(Duration::from_secs(1));
        cluster.kill_node("controller-1").unwrap();
        cluster.start_stopped_nodes();
    });
    std::thread::sleep(Duration::from_secs(1));
    let contents = BlockClient::connect(&volume.uri).unwrap().read_at(0, 4 * 4096).unwrap();
    assert!(contents == new_blocks, "a write of the closed connection replaced a flushed one");
}
