//! The listening socket of an export, and its URI.

use std::fs::{self, File, Metadata, Permissions};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};
use pipevol_files::InheritedFile;
use pipevol_io::lock_mutex;
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixSocket, UnixStream};

use super::inheritance::InheritedListener;
use crate::directory::lock_directory;

const LOCK_FILE_NAME: &str = "sockets.lock";
const LISTEN_BACKLOG: u32 = 128;
/// The bytes to escape in the path and in a query value of a URI.
const ESCAPED_BYTES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'/').remove(b'@');

#[derive(Clone)]
pub struct SocketDirectory {
    /// Absolute.
    pub path: PathBuf,
    allows_group: bool,
    /// Proves that an existing socket file is stale.
    lock_file: Arc<Mutex<File>>,
}

impl SocketDirectory {
    pub fn open(path: &Path, allows_group: bool) -> io::Result<Self> {
        let lock_file = Arc::new(Mutex::new(lock_socket_directory(path, allows_group)?));
        Ok(Self { path: std::path::absolute(path)?, allows_group, lock_file })
    }

    /// Creates and locks the directory again if it was deleted.
    pub fn bind_socket(
        &self,
        socket_path: &Path,
        inherited: Option<InheritedListener>,
    ) -> io::Result<Listener> {
        let mut lock_file = lock_mutex(&self.lock_file);
        if !is_file_at(&self.path.join(LOCK_FILE_NAME), get_file_id(&lock_file.metadata()?)) {
            *lock_file = lock_socket_directory(&self.path, self.allows_group)?;
        }
        let mode = if self.allows_group { 0o660 } else { 0o600 };
        match inherited {
            // The configuration may have changed since the previous process bound the socket.
            Some(InheritedListener { socket, file_id: Some(file_id) })
                if is_file_at(socket_path, file_id) =>
            {
                fs::set_permissions(socket_path, Permissions::from_mode(mode))?;
                let listener = UnixListener::from_std(OwnedFd::from(socket.0).into())?;
                Ok(Listener::Unix(Some(listener), socket_path.into(), file_id))
            }
            _ => Listener::bind_unix(socket_path.into(), mode),
        }
    }
}

fn lock_socket_directory(path: &Path, allows_group: bool) -> io::Result<File> {
    const GROUP_SEARCH: u32 = 0o010;
    let lock_file = lock_directory(path, LOCK_FILE_NAME)?;
    let mode = fs::metadata(path)?.permissions().mode();
    if allows_group && mode & GROUP_SEARCH == 0 {
        fs::set_permissions(path, Permissions::from_mode(mode | GROUP_SEARCH))?;
    }
    Ok(lock_file)
}

/// A device and an inode.
pub type FileId = (u64, u64);

fn get_file_id(metadata: &Metadata) -> FileId {
    (metadata.dev(), metadata.ino())
}

fn is_file_at(path: &Path, file_id: FileId) -> bool {
    fs::metadata(path).is_ok_and(|metadata| get_file_id(&metadata) == file_id)
}

pub enum Listener {
    /// The socket is absent only during the drop, and once the next process has it.
    Unix(Option<UnixListener>, PathBuf, FileId),
    /// Has the scheme and the authority of the URI.
    Tcp(TcpListener, String),
}

pub enum ClientSocket {
    Unix(UnixStream),
    Tcp(TcpStream),
}

impl Listener {
    /// Replaces the file at `path` with a socket that has the permissions `mode`.
    pub fn bind_unix(path: PathBuf, mode: u32) -> io::Result<Self> {
        let socket = UnixSocket::new_stream()?;
        // If the file exists and cannot be removed, `bind` fails.
        let _ = fs::remove_file(&path);
        socket.bind(&path)?;
        // Nobody can connect before `listen`.
        fs::set_permissions(&path, Permissions::from_mode(mode))?;
        let file_id = get_file_id(&fs::metadata(&path)?);
        Ok(Self::Unix(Some(socket.listen(LISTEN_BACKLOG)?), path, file_id))
    }

    /// Whether the socket file was deleted or replaced, so that no client can connect.
    pub fn is_unlinked(&self) -> bool {
        matches!(self, Self::Unix(_, path, file_id) if !is_file_at(path, *file_id))
    }

    /// `tls_names` are those of the node's certificate, if the export requires TLS.
    pub fn bind_tcp(
        address: SocketAddr,
        tls_names: Option<&[String]>,
        inherited: Option<InheritedListener>,
    ) -> io::Result<Self> {
        let origin = match tls_names {
            Some(names) => format!("nbds://{}", find_certified_address(address, names)?),
            None if address.ip().is_loopback() => format!("nbd://{address}"),
            None => return Err(io::Error::other("only a loopback address can go without TLS")),
        };
        let listener = match inherited {
            Some(inherited) => OwnedFd::from(inherited.socket.0).into(),
            None => std::net::TcpListener::bind(address)?,
        };
        listener.set_nonblocking(true)?;
        Ok(Self::Tcp(TcpListener::from_std(listener)?, origin))
    }

    /// Keeps the socket file, and the connections that wait to be accepted.
    pub fn into_inherited(mut self) -> io::Result<InheritedListener> {
        let (socket, file_id) = match &mut self {
            Self::Unix(listener, _, file_id) => {
                let listener = listener.take().expect("the listener is not dropped");
                (InheritedFile(OwnedFd::from(listener.into_std()?).into()), Some(*file_id))
            }
            Self::Tcp(listener, _) => (InheritedFile::duplicate_descriptor(listener)?, None),
        };
        Ok(InheritedListener { socket, file_id })
    }

    pub fn poll_accept(&self, context: &mut Context<'_>) -> Poll<io::Result<ClientSocket>> {
        match self {
            Self::Unix(listener, ..) => {
                let listener = listener.as_ref().expect("the listener is not dropped");
                listener.poll_accept(context).map_ok(|(socket, _)| ClientSocket::Unix(socket))
            }
            Self::Tcp(listener, _) => {
                listener.poll_accept(context).map_ok(|(socket, _)| ClientSocket::Tcp(socket))
            }
        }
    }

    pub fn format_nbd_uri(&self, export_name: &str) -> String {
        let name = percent_encode(export_name.as_bytes(), ESCAPED_BYTES);
        match self {
            Self::Unix(_, path, _) => {
                let path = percent_encode(path.as_os_str().as_bytes(), ESCAPED_BYTES);
                format!("nbd+unix:///{name}?socket={path}")
            }
            Self::Tcp(_, origin) => format!("{origin}/{name}"),
        }
    }
}

/// Clients verify that the server's certificate has the address of the URI.
fn find_certified_address(listen: SocketAddr, tls_names: &[String]) -> io::Result<SocketAddr> {
    let mut certified = tls_names.iter().filter_map(|name| name.parse::<IpAddr>().ok());
    // `::` also accepts IPv4, but `0.0.0.0` does not accept IPv6.
    let is_covered =
        |ip: &IpAddr| listen.ip().is_unspecified() && (listen.is_ipv6() || ip.is_ipv4());
    let ip = certified.find(|ip| *ip == listen.ip() || is_covered(ip));
    ip.map(|ip| SocketAddr::new(ip, listen.port())).ok_or_else(|| {
        io::Error::other(format!("the node's certificate is only for {}", tls_names.join(", ")))
    })
}

impl Drop for Listener {
    fn drop(&mut self) {
        let Self::Unix(listener @ Some(_), path, file_id) = self else { return };
        if is_file_at(path, *file_id) {
            // A file that stays behind refuses connections, and the next bind replaces it.
            let _ = fs::remove_file(path);
        }
        // An unaccepted connection can hold a passed descriptor whose close blocks. Without a thread,
        // the socket closes here.
        let listener = listener.take().map(UnixListener::into_std);
        let _ = std::thread::Builder::new().name("listener-close".into()).spawn(|| drop(listener));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tls_export_advertises_an_address_of_its_certificate() {
        let names = ["host-1", "2001:db8::1", "192.0.2.1", "192.0.2.2"].map(String::from);
        let find_address =
            |listen: &str| find_certified_address(listen.parse().unwrap(), &names).ok();
        assert_eq!(find_address("0.0.0.0:9"), "192.0.2.1:9".parse().ok());
        assert_eq!(find_address("[::]:9"), "[2001:db8::1]:9".parse().ok());
        assert_eq!(find_address("192.0.2.2:9"), "192.0.2.2:9".parse().ok());
        assert_eq!(find_address("192.0.2.3:9"), None);
    }

    #[tokio::test]
    async fn unix_socket_is_private_and_its_uri_is_escaped() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("a b&c=%é#.nbd");
        fs::write(&path, "stale").unwrap();
        let listener = Listener::bind_unix(path.clone(), 0o600).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        let uri = listener.format_nbd_uri("db@monday");
        assert!(uri.starts_with("nbd+unix:///db@monday?socket=/"), "{uri}");
        assert!(uri.ends_with("/a%20b%26c%3D%25%C3%A9%23.nbd"), "{uri}");
        drop(listener);
        assert!(!path.exists());
    }

    #[tokio::test]
    async fn overlong_socket_path_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        assert!(Listener::bind_unix(directory.path().join("x".repeat(108)), 0o600).is_err());
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
    }
}
