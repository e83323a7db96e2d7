//! Chooses loopback ports that stay free across restarts.
//!
//! A *reservation* holds a port while its process lives. A *claim* holds it while no process does,
//! as after `pipevol down`. It is a symbolic link to the cluster's definition file, and ends when
//! that file is deleted. `scripts/harness/system.py` honours both.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;
use rustix::net::{AddressFamily, SocketFlags, SocketType, sockopt};

/// Most well-known services listen below this port.
const MIN_PORT: u16 = 12_000;
/// Ports belong to the host, so the path of a claim depends on no user or environment variable.
const CLAIM_DIRECTORY: &str = "/tmp";
const CLAIM_NAME_PREFIX: &str = ".pipevol-port-";

/// A socket that is bound and does not listen. Another reservation of its port fails, while a
/// listener with `SO_REUSEADDR` can bind it, so the port is never free before its daemon starts.
pub struct PortReservation {
    pub address: SocketAddr,
    _socket: OwnedFd,
}

impl PortReservation {
    fn bind(port: u16) -> io::Result<Self> {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let flags = SocketFlags::CLOEXEC;
        let socket =
            rustix::net::socket_with(AddressFamily::INET, SocketType::STREAM, flags, None)?;
        // The option is set after `bind`, so that `bind` conflicts with every other socket.
        rustix::net::bind(&socket, &address)?;
        sockopt::set_socket_reuseaddr(&socket, true)?;
        Ok(Self { address, _socket: socket })
    }
}

/// Prefers ports outside the ephemeral range, since an outgoing connection of any program can
/// take an ephemeral port while its node is stopped.
pub fn reserve_ports(port_count: usize) -> Result<Vec<PortReservation>> {
    let ephemeral_ports = read_ephemeral_ports()?;
    let mut ports: Vec<u16> = (MIN_PORT..=u16::MAX).collect();
    ports.shuffle(&mut rand::rng());
    let (ephemeral, stable): (Vec<u16>, Vec<u16>) =
        ports.into_iter().partition(|port| ephemeral_ports.contains(port));
    reserve_from_candidates(stable.into_iter().chain(ephemeral), port_count)
}

fn reserve_from_candidates(
    candidates: impl IntoIterator<Item = u16>,
    port_count: usize,
) -> Result<Vec<PortReservation>> {
    remove_expired_claims().with_context(|| format!("cannot list {CLAIM_DIRECTORY}"))?;
    let reservations = (candidates.into_iter().filter(|&port| !get_claim_path(port).is_symlink()))
        .map(PortReservation::bind)
        .filter(|result| !matches!(result, Err(error) if error.kind() == io::ErrorKind::AddrInUse))
        .take(port_count)
        .collect::<io::Result<Vec<_>>>()
        .context("cannot bind a loopback port")?;
    ensure!(reservations.len() == port_count, "fewer than {port_count} loopback ports are free");
    Ok(reservations)
}

/// An existing claim stays. It is this cluster's, or that of the original of a copied directory.
pub(super) fn claim_port(port: u16, definition_path: &Path) -> Result<()> {
    let path = get_claim_path(port);
    match std::os::unix::fs::symlink(definition_path, &path) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        result => result.with_context(|| format!("cannot create {}", path.display())),
    }
}

fn get_claim_path(port: u16) -> PathBuf {
    Path::new(CLAIM_DIRECTORY).join(format!("{CLAIM_NAME_PREFIX}{port}"))
}

fn remove_expired_claims() -> io::Result<()> {
    for entry in fs::read_dir(CLAIM_DIRECTORY)? {
        let entry = entry?;
        if entry.file_name().as_encoded_bytes().starts_with(CLAIM_NAME_PREFIX.as_bytes())
            && matches!(entry.path().try_exists(), Ok(false))
        {
            // The claim can be another user's, or another process can have removed it.
            let _ = fs::remove_file(entry.path());
        }
    }
    Ok(())
}

fn read_ephemeral_ports() -> Result<RangeInclusive<u16>> {
    let path = "/proc/sys/net/ipv4/ip_local_port_range";
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
    let (first, last) = text.split_once('\t').with_context(|| format!("cannot parse {path}"))?;
    Ok(first.parse()?..=last.trim().parse()?)
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;
    use crate::cluster::LocalCluster;

    #[test]
    fn stopped_cluster_keeps_its_ports_until_its_directory_is_deleted() {
        let directory = tempfile::tempdir().unwrap();
        let cluster = LocalCluster::configure(&directory, "pipevol", |options| options).unwrap();
        let ports = Vec::from_iter(cluster.list_nodes().iter().map(|node| node.address.port()));
        drop(cluster);
        let error = reserve_from_candidates(ports.clone(), 1).map(drop).unwrap_err();
        assert_eq!(error.to_string(), "fewer than 1 loopback ports are free");
        drop(directory);
        reserve_from_candidates(ports, 1).unwrap();
    }

    #[test]
    fn reservation_excludes_other_reservations_and_admits_a_listener() {
        let reservations = reserve_ports(1).unwrap();
        let address = reservations[0].address;
        assert!(PortReservation::bind(address.port()).is_err());
        assert!(TcpStream::connect(address).is_err());
        let _listener = TcpListener::bind(address).unwrap();
        TcpStream::connect(address).unwrap();
    }
}
