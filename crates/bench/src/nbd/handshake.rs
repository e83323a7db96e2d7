//! Connects to a server and selects an export.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use pipevol_frontend::nbd::client::{
    NegotiationError, answer_greeting, format_error_reply, read_message, read_option_reply,
    request_export, send_option,
};
use pipevol_frontend::nbd::wire::{self, ExportInfo};
use rustix::net::sockopt::{Timeout, set_socket_timeout};

use super::tls::{TlsSession, build_tls_error};
use super::uri::Endpoint;
use crate::{ClientError, Export};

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
    let is_fixed = answer_greeting(stream)?;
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
    if is_fixed && let Some(details) = request_export(stream, wire::OPT_GO, name)? {
        return Ok(details.info);
    }
    send_option(stream, wire::OPT_EXPORT_NAME, name.as_bytes())?;
    let info: ExportInfo = read_message(stream)?;
    stream.read_exact(&mut [0; EXPORT_NAME_PADDING_BYTES])?;
    Ok(info)
}

impl From<NegotiationError> for ClientError {
    fn from(error: NegotiationError) -> Self {
        match error {
            NegotiationError::Io(cause) => Self::Io(cause),
            NegotiationError::Protocol(message) => Self::Protocol(message),
            NegotiationError::Refused(message) => Self::Refused(message),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Shutdown;

    use pipevol_frontend::nbd::wire::OptionHeader;
    use pipevol_frontend::nbd::{self, Handshake};
    use zerocopy::IntoBytes;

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
