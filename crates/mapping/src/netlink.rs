//! The generic netlink interface of the kernel's NBD driver, as `linux/nbd-netlink.h` defines it.

use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use neli::consts::nl::NlmF;
use neli::consts::socket::NlFamily;
use neli::genl::{AttrTypeBuilder, Genlmsghdr, GenlmsghdrBuilder, Nlattr, NlattrBuilder};
use neli::nl::{NlPayload, NlmsghdrBuilder};
use neli::router::synchronous::NlRouter;
use neli::socket::synchronous::NlSocketHandle;
use neli::types::{Buffer, GenlBuffer};
use neli::utils::Groups;
use neli::{Size, ToBytes};

use crate::sysfs::{DeviceIndex, SECTOR_BYTES};

const FAMILY_NAME: &str = "nbd";
const FAMILY_VERSION: u8 = 1;
const MULTICAST_GROUP_NAME: &str = "nbd_mc_group";

const CMD_CONNECT: u8 = 1;
const CMD_RECONFIGURE: u8 = 3;

const ATTR_INDEX: u16 = 1;
const ATTR_SIZE_BYTES: u16 = 2;
const ATTR_BLOCK_SIZE_BYTES: u16 = 3;
const ATTR_TIMEOUT: u16 = 4;
const ATTR_SERVER_FLAGS: u16 = 5;
const ATTR_CLIENT_FLAGS: u16 = 6;
const ATTR_SOCKETS: u16 = 7;
const ATTR_DEAD_CONN_TIMEOUT: u16 = 8;
const ATTR_BACKEND_IDENTIFIER: u16 = 10;
const SOCK_ITEM: u16 = 1;
const SOCK_FD: u16 = 1;

const CFLAG_DESTROY_ON_DISCONNECT: u64 = 1 << 0;
const CFLAG_DISCONNECT_ON_CLOSE: u64 = 1 << 1;

type Attribute = Nlattr<u16, Buffer>;
type Message = Genlmsghdr<u8, u16>;

#[derive(Clone, Copy)]
pub enum Setting<'a> {
    SizeBytes(u64),
    /// The export's transmission flags. With `NBD_FLAG_SEND_FLUSH`, the device has a volatile write cache.
    ServerFlags(u16),
    /// The age at which the kernel shuts down a request's socket, and queues the request again. Zero
    /// disables that. The setting also resets the device's request timer, at zero to 30 s.
    RequestTimeout(Duration),
    /// How long a request waits while the socket is dead.
    ReconnectTimeout(Duration),
    /// A configured device ignores it unless its socket is dead.
    Socket(&'a UnixStream),
    /// Whether the last close removes the device.
    RemoveOnClose(bool),
}

#[derive(Clone, Copy)]
pub struct NbdDriver {
    family_id: u16,
    multicast_group: u32,
}

impl NbdDriver {
    pub fn open() -> io::Result<Self> {
        let (router, _) =
            NlRouter::connect(NlFamily::Generic, None, Groups::empty()).map_err(convert_error)?;
        let explain_error = |_| {
            io::Error::other("the kernel's NBD driver is not loaded; load it with `modprobe nbd`")
        };
        Ok(Self {
            family_id: router.resolve_genl_family(FAMILY_NAME).map_err(explain_error)?,
            multicast_group: router
                .resolve_nl_mcast_group(FAMILY_NAME, MULTICAST_GROUP_NAME)
                .map_err(explain_error)?,
        })
    }

    pub fn create_device(
        self,
        index: DeviceIndex,
        backend: &str,
        settings: &[Setting],
    ) -> io::Result<()> {
        self.send_command(CMD_CONNECT, index, backend, settings)
    }

    /// The kernel refuses a device that has another backend identifier than `backend`.
    pub fn reconfigure_device(
        self,
        index: DeviceIndex,
        backend: &str,
        settings: &[Setting],
    ) -> io::Result<()> {
        self.send_command(CMD_RECONFIGURE, index, backend, settings)
    }

    pub fn subscribe_to_dead_links(self) -> io::Result<DeadLinks> {
        open_socket(Groups::new_groups(&[self.multicast_group])).map(DeadLinks)
    }

    fn send_command(
        self,
        command: u8,
        index: DeviceIndex,
        backend: &str,
        settings: &[Setting],
    ) -> io::Result<()> {
        let mut attributes = GenlBuffer::new();
        attributes.push(build_attribute(ATTR_INDEX, index.0)?);
        attributes.push(build_attribute(ATTR_BACKEND_IDENTIFIER, backend)?);
        // As with vhost-user-blk, so that a partition table means the same in a guest and on a host.
        attributes.push(build_attribute(ATTR_BLOCK_SIZE_BYTES, SECTOR_BYTES)?);
        for setting in settings {
            attributes.push(setting.encode()?);
        }
        let payload = GenlmsghdrBuilder::default()
            .cmd(command)
            .version(FAMILY_VERSION)
            .attrs(attributes)
            .build()
            .map_err(convert_error)?;
        let request = NlmsghdrBuilder::<u16, Message>::default()
            .nl_type(self.family_id)
            .nl_flags(NlmF::REQUEST | NlmF::ACK)
            .nl_payload(NlPayload::Payload(payload))
            .build()
            .map_err(convert_error)?;
        let socket = open_socket(Groups::empty())?;
        socket.send(&request).map_err(convert_error)?;
        loop {
            for reply in socket.recv::<u16, Buffer>().map_err(convert_error)?.0 {
                match reply.map_err(convert_error)?.nl_payload() {
                    NlPayload::Ack(_) => return Ok(()),
                    NlPayload::Err(error) => {
                        return Err(io::Error::from_raw_os_error(-*error.error()));
                    }
                    _ => {}
                }
            }
        }
    }
}

impl Setting<'_> {
    fn encode(self) -> io::Result<Attribute> {
        match self {
            Self::SizeBytes(size_bytes) => build_attribute(ATTR_SIZE_BYTES, size_bytes),
            Self::ServerFlags(flags) => build_attribute(ATTR_SERVER_FLAGS, u64::from(flags)),
            Self::RequestTimeout(timeout) => build_attribute(ATTR_TIMEOUT, count_seconds(timeout)),
            Self::ReconnectTimeout(timeout) => {
                build_attribute(ATTR_DEAD_CONN_TIMEOUT, count_seconds(timeout))
            }
            Self::RemoveOnClose(is_enabled) => {
                let close_flag = if is_enabled { CFLAG_DISCONNECT_ON_CLOSE } else { 0 };
                build_attribute(ATTR_CLIENT_FLAGS, CFLAG_DESTROY_ON_DISCONNECT | close_flag)
            }
            Self::Socket(socket) => {
                let descriptor = build_attribute(SOCK_FD, socket.as_raw_fd())?;
                let item =
                    build_attribute(SOCK_ITEM, ())?.nest(&descriptor).map_err(convert_error)?;
                build_attribute(ATTR_SOCKETS, ())?.nest(&item).map_err(convert_error)
            }
        }
    }
}

/// Rounds up.
fn count_seconds(duration: Duration) -> u64 {
    duration.as_millis().div_ceil(1000) as u64
}

/// The driver's `NBD_CMD_LINK_DEAD` notifications.
pub struct DeadLinks(NlSocketHandle);

impl DeadLinks {
    /// Reports `None` if the device is unknown, as after an overflow of the socket's buffer.
    pub fn forward_events(self, report_dead_link: impl Fn(Option<DeviceIndex>)) {
        loop {
            let Ok((events, _)) = self.0.recv::<u16, Message>() else {
                report_dead_link(None);
                continue;
            };
            for event in events {
                let index = event.ok().and_then(|event| {
                    let attributes = event.get_payload()?.attrs().get_attr_handle();
                    attributes.get_attr_payload_as(ATTR_INDEX).ok()
                });
                report_dead_link(index.map(DeviceIndex));
            }
        }
    }
}

fn open_socket(groups: Groups) -> io::Result<NlSocketHandle> {
    NlSocketHandle::connect(NlFamily::Generic, None, groups).map_err(convert_error)
}

fn build_attribute(kind: u16, payload: impl Size + ToBytes) -> io::Result<Attribute> {
    let kind = AttrTypeBuilder::default().nla_type(kind).build().map_err(convert_error)?;
    NlattrBuilder::default().nla_type(kind).nla_payload(payload).build().map_err(convert_error)
}

fn convert_error(error: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("netlink: {error}"))
}
