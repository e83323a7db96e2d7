//! Connects to a server and selects an export.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use pipevol_frontend::nbd::wire::{self, ExportInfo, Greeting, OptionHeader, OptionReplyHeader};
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use zerocopy::{FromBytes, IntoBytes};

use super::tls::{TlsSession, build_tls_error};
use super::uri::Endpoint;
use crate::{ClientError, Export};

const MAX_OPTION_REPLY_BYTES: usize = 2 * wire::MAX_STRING_BYTES;
const EXPORT_NAME_PADDING_BYTES: usize = 124;

pub(super) fn open_export(
    endpoint: Endpoint,
    name: &str,
    tls: Option<&mut TlsSession>,
    timeout: Duration,
) -> Result<(OwnedFd, Export), ClientError> {
    match endpoint {
        Endpoint::Unix(path) => open_stream(UnixStream::connect(path)?, name, tls, timeout),
        Endpoint::Tcp(address) => {
            let stream = TcpStream::connect(address)?;
            stream.set_nodelay(true)?;
            open_stream(stream, name, tls, timeout)
        }
    }
}

fn open_stream(
    mut stream: impl Read + Write + AsFd + Into<OwnedFd>,
    name: &str,
    tls: Option<&mut TlsSession>,
    timeout: Duration,
) -> Result<(OwnedFd, Export), ClientError> {
    set_socket_timeout(&stream, Timeout::Recv, Some(timeout)).map_err(std::io::Error::from)?;
    let info = negotiate_export(&mut stream, name, tls).map_err(|error| match &error {
        ClientError::Io(cause) if cause.kind() == ErrorKind::UnexpectedEof => ClientError::Closed,
        ClientError::Io(cause) if cause.kind() == ErrorKind::WouldBlock => {
            ClientError::TimedOut(timeout)
        }
        _ => error,
    })?;
    let has_flag = |flag| info.flags.get() & flag != 0u16;
    let export = Export {
        size_bytes: info.size_bytes.get(),
        is_read_only: has_flag(wire::FLAG_READ_ONLY),
        supports_flush: has_flag(wire::FLAG_SEND_FLUSH),
        supports_force_unit_access: has_flag(wire::FLAG_SEND_FUA),
    };
    Ok((stream.into(), export))
}

fn negotiate_export(
    stream: &mut (impl Read + Write),
    name: &str,
    tls: Option<&mut TlsSession>,
) -> Result<ExportInfo, ClientError> {
    let greeting: Greeting = read_message(stream)?;
    if greeting.init_magic != wire::INIT_MAGIC || greeting.option_magic != wire::OPTION_MAGIC {
        return Err(ClientError::Protocol("expected an NBD newstyle greeting".into()));
    }
    let is_fixed = greeting.flags.get() & wire::FLAG_FIXED_NEWSTYLE != 0;
    stream.write_all(&if is_fixed { wire::FLAG_C_FIXED_NEWSTYLE } else { 0 }.to_be_bytes())?;
    let Some(tls) = tls else { return select_export(stream, name, is_fixed) };
    request_tls(stream, is_fixed)?;
    // In TLS 1.3, the refusal of a client certificate arrives after the client's handshake has ended.
    select_export(&mut tls.wrap_stream(stream), name, is_fixed).map_err(|error| match error {
        ClientError::Io(cause) if cause.kind() != ErrorKind::WouldBlock => build_tls_error(cause),
        _ => error,
    })
}

fn request_tls(stream: &mut (impl Read + Write), is_fixed: bool) -> Result<(), ClientError> {
    if !is_fixed {
        return Err(build_tls_error("the server does not support NBD_OPT_STARTTLS"));
    }
    send_option(stream, wire::OPT_STARTTLS, &[])?;
    let (reply_type, data) = read_option_reply(stream)?;
    if reply_type != wire::REP_ACK {
        let reply = format_error_reply(reply_type, &data);
        return Err(build_tls_error(format!("the server refused NBD_OPT_STARTTLS: {reply}")));
    }
    Ok(())
}

fn select_export(
    stream: &mut (impl Read + Write),
    name: &str,
    is_fixed: bool,
) -> Result<ExportInfo, ClientError> {
    if is_fixed && let Some(info) = request_go(stream, name)? {
        return Ok(info);
    }
    send_option(stream, wire::OPT_EXPORT_NAME, name.as_bytes())?;
    let info: ExportInfo = read_message(stream)?;
    stream.read_exact(&mut [0; EXPORT_NAME_PADDING_BYTES])?;
    Ok(info)
}

/// Returns `None` if the server does not support `NBD_OPT_GO`.
fn request_go(
    stream: &mut (impl Read + Write),
    name: &str,
) -> Result<Option<ExportInfo>, ClientError> {
    let request = [&(name.len() as u32).to_be_bytes(), name.as_bytes(), &[0, 0]].concat();
    send_option(stream, wire::OPT_GO, &request)?;
    let mut info = None;
    loop {
        match read_option_reply(stream)? {
            (wire::REP_ACK, _) if info.is_some() => return Ok(info),
            (wire::REP_ACK, _) => {
                return Err(ClientError::Protocol("NBD_OPT_GO returned no NBD_INFO_EXPORT".into()));
            }
            (wire::REP_INFO, data) => {
                if let Some(data) = data.strip_prefix(&wire::INFO_EXPORT.to_be_bytes()) {
                    info = ExportInfo::read_from_bytes(data).ok();
                }
            }
            (wire::REP_ERR_UNSUP, _) => return Ok(None),
            (reply_type, data) => {
                return Err(ClientError::Refused(format_error_reply(reply_type, &data)));
            }
        }
    }
}

/// Returns the type and the data of the reply.
fn read_option_reply(stream: &mut impl Read) -> Result<(u32, Vec<u8>), ClientError> {
    let header: OptionReplyHeader = read_message(stream)?;
    let length = header.length.get() as usize;
    if header.magic != wire::OPTION_REPLY_MAGIC || length > MAX_OPTION_REPLY_BYTES {
        return Err(ClientError::Protocol(format!("invalid option reply {header:?}")));
    }
    let mut data = vec![0; length];
    stream.read_exact(&mut data)?;
    Ok((header.reply_type.get(), data))
}

fn format_error_reply(reply_type: u32, data: &[u8]) -> String {
    format!("{:?} (error {reply_type:#x})", String::from_utf8_lossy(data))
}

fn send_option(stream: &mut impl Write, option: u32, data: &[u8]) -> std::io::Result<()> {
    stream.write_all(&[OptionHeader::new(option, data.len() as u32).as_bytes(), data].concat())
}

fn read_message<M: FromBytes + IntoBytes>(stream: &mut impl Read) -> std::io::Result<M> {
    let mut message = M::new_zeroed();
    stream.read_exact(message.as_mut_bytes())?;
    Ok(message)
}

#[cfg(test)]
mod tests {
    use std::net::Shutdown;

    use pipevol_frontend::nbd::{self, Handshake};

    use super::*;

    #[test]
    fn fuzzed_server_replies_end_the_negotiation() {
        let export = nbd::Export { name: "db".into(), size_bytes: 1 << 30, is_read_only: false };
        let mut valid_replies = Vec::new();
        let mut handshake = Handshake::new(export, &mut valid_replies);
        let option = [OptionHeader::new(wire::OPT_GO, 6).as_bytes(), &[0; 6]].concat();
        for message in [&wire::FLAG_C_FIXED_NEWSTYLE.to_be_bytes()[..], &option] {
            handshake.handle_message(message, &mut valid_replies).unwrap();
        }
        pipevol_fuzz::run_cases(3000, "ExportInfo Protocol Refused Io", |case| {
            let mut replies = valid_replies.clone();
            case.mutate_bytes(&mut replies);
            let (mut client, mut server) = UnixStream::pair().unwrap();
            server.write_all(&replies).and_then(|()| server.shutdown(Shutdown::Write)).unwrap();
            match negotiate_export(&mut client, "", None) {
                Ok(info) => case.record_outcome(info),
                Err(error) => case.record_outcome(error),
            }
        });
    }
}
