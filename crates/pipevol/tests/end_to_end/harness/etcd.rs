//! An etcd cluster for one test.

use std::fs::File;
use std::path::Path;
use std::process::Command;

use pipevol::cluster::PortReservation;

use super::ChildProcess;

pub fn format_url(port: &PortReservation) -> String {
    format!("http://{}", port.address)
}

pub fn start_etcd_members(
    directory: &Path,
    client_ports: &[PortReservation],
    peer_ports: &[PortReservation],
) -> Vec<ChildProcess> {
    let peers = peer_ports.iter().enumerate();
    let peers: Vec<_> =
        peers.map(|(index, port)| format!("etcd-{index}={}", format_url(port))).collect();
    let start_member = |index: usize| {
        let (client_url, peer_url) =
            (format_url(&client_ports[index]), format_url(&peer_ports[index]));
        let mut command = Command::new("etcd");
        command.args(["--name", &format!("etcd-{index}"), "--initial-cluster", &peers.join(",")]);
        command.args(["--listen-client-urls", &client_url, "--advertise-client-urls", &client_url]);
        command.args(["--listen-peer-urls", &peer_url, "--initial-advertise-peer-urls", &peer_url]);
        let log = File::create(directory.join(format!("{index}.log"))).unwrap();
        ChildProcess::spawn(
            command.current_dir(directory).stdout(log.try_clone().unwrap()).stderr(log),
        )
    };
    (0..peer_ports.len()).map(start_member).collect()
}
