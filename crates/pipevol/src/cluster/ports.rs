//! Chooses loopback ports that stay free across restarts.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::os::fd::OwnedFd;

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;
use rustix::net::{AddressFamily, SocketFlags, SocketType, sockopt};

/// Most well-known services listen below this port.
const MIN_PORT: u16 = 12_000;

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
    let reservations = (stable.into_iter().chain(ephemeral).map(PortReservation::bind))
        .filter(|result| !matches!(result, Err(error) if error.kind() == io::ErrorKind::AddrInUse))
        .take(port_count)
        .collect::<io::Result<Vec<_>>>()
        .context("cannot bind a loopback port")?;
    ensure!(reservations.len() == port_count, "fewer than {port_count} loopback ports are free");
    Ok(reservations)
}

fn read_ephemeral_ports() -> Result<RangeInclusive<u16>> {
    let path = "/proc/sys/net/ipv4/ip_local_port_range";
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
    let (first, last) = text.split_once('\t').with_context(|| format!("cannot parse {path}"))?;
    Ok(first.parse()?..=last.trim().parse()?)
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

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
