//! Handshakes with an export on a Unix socket.

use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use percent_encoding::percent_decode_str;
use pipevol_frontend::nbd::client::{NegotiationError, answer_greeting, request_export};
use pipevol_frontend::nbd::{ExportDescription, wire};
use pipevol_protocol::VolumeId;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use serde::{Deserialize, Serialize};

use crate::messages::{ErrorKind, MapError};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const REPLY_TIMEOUT_MARGIN: Duration = Duration::from_secs(5);
/// The default holds only about 50 writes.
const SEND_BUFFER_BYTES: usize = 2 << 20;
/// The backend identifier contains the URI, and the kernel prints it into one page without a check.
const MAX_URI_BYTES: usize = 1024;

#[derive(Debug, PartialEq, Eq)]
pub struct ExportAddress {
    pub name: String,
    socket_path: PathBuf,
}

/// Every attachment of a volume on one node has the same address. Only this tells them apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportIdentity {
    pub volume: VolumeId,
    pub export_id: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExportProperties {
    pub identity: ExportIdentity,
    pub size_bytes: u64,
    pub flags: u16,
    pub io_timeout: Duration,
}

impl ExportAddress {
    pub fn parse(uri: &str) -> Result<Self, MapError> {
        let is_valid =
            uri.len() <= MAX_URI_BYTES && uri.bytes().all(|byte| byte.is_ascii_graphic());
        let rest = uri.strip_prefix("nbd+unix:///").filter(|_| is_valid);
        let (name, path) = rest.and_then(|rest| rest.split_once("?socket=")).ok_or_else(|| {
            ErrorKind::InvalidArgument.with_message(format!(
                "cannot map {uri:?}: expected the URI of an NBD export on a Unix socket"
            ))
        })?;
        Ok(Self {
            name: percent_decode_str(name).decode_utf8_lossy().into(),
            socket_path: OsString::from_vec(percent_decode_str(path).collect()).into(),
        })
    }

    /// Does not become a client of the export.
    pub fn query_properties(&self) -> Result<ExportProperties, MapError> {
        Ok(self.negotiate(wire::OPT_INFO)?.1)
    }

    /// Returns a socket in the transmission phase, which has shown the identity `expected`.
    pub fn open_connection(&self, expected: ExportIdentity) -> Result<UnixStream, MapError> {
        let (socket, properties) = self.negotiate(wire::OPT_GO)?;
        properties.check_identity(expected)?;
        // The kernel obeys both timeouts, and takes their expiry for the socket's failure.
        socket.set_read_timeout(None)?;
        socket.set_write_timeout(Some(properties.get_reply_timeout()))?;
        Ok(socket)
    }

    fn negotiate(&self, option: u32) -> Result<(UnixStream, ExportProperties), MapError> {
        let create_error = |reason: &str| {
            let path = self.socket_path.display();
            ErrorKind::ExportUnavailable
                .with_message(format!("cannot use the export at {path}: {reason}"))
        };
        let run_handshake = || {
            let mut socket = connect_socket(&self.socket_path)?;
            answer_greeting(&mut socket)?;
            // The default name reaches even an export that has replaced this one under another name.
            let details = request_export(&mut socket, option, "")?;
            Ok((socket, details))
        };
        let (socket, details) = run_handshake().map_err(|error| match error {
            NegotiationError::Io(cause) if cause.kind() == io::ErrorKind::WouldBlock => {
                create_error(&format!("no answer within {HANDSHAKE_TIMEOUT:?}"))
            }
            error => create_error(&error.to_string()),
        })?;
        let properties = details.and_then(|details| {
            let description = ExportDescription::parse(&details.description?)?;
            let (volume, export_id) = (description.volume, description.export.0);
            Some(ExportProperties {
                identity: ExportIdentity { volume, export_id },
                size_bytes: details.info.size_bytes.get(),
                flags: details.info.flags.get(),
                io_timeout: Duration::from_millis(description.io_timeout_ms),
            })
        });
        let reason = "it reports no export id; upgrade its controller to 0.6.0 or later";
        Ok((socket, properties.ok_or_else(|| create_error(reason))?))
    }
}

impl ExportProperties {
    /// A working controller answers within this time, if only with an error.
    pub fn get_reply_timeout(&self) -> Duration {
        self.io_timeout + REPLY_TIMEOUT_MARGIN
    }

    pub fn check_identity(&self, expected: ExportIdentity) -> Result<(), MapError> {
        if self.identity == expected {
            return Ok(());
        }
        Err(ErrorKind::WrongExport.with_message(format!(
            "export {} of volume {} has been replaced by export {} of volume {}",
            expected.export_id, expected.volume, self.identity.export_id, self.identity.volume
        )))
    }
}

/// The send timeout also bounds `connect`, which blocks while the listener's backlog is full.
fn connect_socket(path: &Path) -> io::Result<UnixStream> {
    let socket = UnixStream::from(rustix::net::socket_with(
        AddressFamily::UNIX,
        SocketType::STREAM,
        SocketFlags::CLOEXEC,
        None,
    )?);
    socket.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
    socket.set_write_timeout(Some(HANDSHAKE_TIMEOUT))?;
    rustix::net::sockopt::set_socket_send_buffer_size(&socket, SEND_BUFFER_BYTES)?;
    rustix::net::connect(&socket, &SocketAddrUnix::new(path)?)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::os::unix::net::UnixListener;

    use pipevol_frontend::nbd::{Export, Handshake};
    use pipevol_protocol::ExportId;

    use super::*;

    const IDENTITY: ExportIdentity = ExportIdentity { volume: VolumeId(7), export_id: 3 };

    /// Answers one handshake for each of `export_ids`. `None` stands for a controller of 0.5.0.
    fn start_server(directory: &Path, export_ids: Vec<Option<u64>>) -> ExportAddress {
        let socket_path = directory.join("export");
        let listener = UnixListener::bind(&socket_path).unwrap();
        std::thread::spawn(move || {
            for export_id in export_ids {
                let mut output = Vec::new();
                let export = Export { name: "db".into(), size_bytes: 8192, is_read_only: false };
                let mut handshake = Handshake::new(export, &mut output);
                if let Some(export) = export_id.map(ExportId) {
                    let volume = IDENTITY.volume;
                    handshake.set_description(ExportDescription {
                        volume,
                        export,
                        io_timeout_ms: 9,
                    });
                }
                let mut socket = listener.accept().unwrap().0;
                socket.write_all(&output).unwrap();
                // The client's flags, and an option with the default name and one info request.
                for length in [4, size_of::<wire::OptionHeader>() + 8] {
                    let (mut message, mut output) = (vec![0; length], Vec::new());
                    socket.read_exact(&mut message).unwrap();
                    handshake.handle_message(&message, &mut output).unwrap();
                    socket.write_all(&output).unwrap();
                }
            }
        });
        ExportAddress { name: "db".into(), socket_path }
    }

    #[test]
    fn connection_must_show_the_export_id_itself() {
        for (last_export_id, expected) in [
            (Some(3), Ok(())),
            (Some(4), Err(ErrorKind::WrongExport)),
            (None, Err(ErrorKind::ExportUnavailable)),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let address = start_server(directory.path(), vec![Some(3), last_export_id]);
            let properties = address.query_properties().unwrap();
            assert_eq!((properties.identity, properties.io_timeout.as_millis()), (IDENTITY, 9));
            let result = address.open_connection(IDENTITY);
            assert_eq!(result.map(drop).map_err(|error| error.kind), expected);
        }
    }

    #[test]
    fn only_a_short_unix_uri_is_accepted() {
        let expected = ExportAddress { name: "db@1".into(), socket_path: "/a b&c".into() };
        assert_eq!(ExportAddress::parse("nbd+unix:///db@1?socket=/a%20b%26c"), Ok(expected));
        let long_uri = format!("nbd+unix:///{}?socket=/a", "n".repeat(MAX_URI_BYTES));
        for uri in ["nbd://127.0.0.1/db", "/run/db.blk", "nbd+unix:///\0?socket=/a", &long_uri] {
            assert_eq!(ExportAddress::parse(uri).unwrap_err().kind, ErrorKind::InvalidArgument);
        }
    }
}
