//! The mapper's socket and threads.

use std::convert::Infallible;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use pipevol_files::bind_private_socket;

use crate::messages::{ErrorKind, Request};
use crate::netlink::NbdDriver;
use crate::registry::Registry;

const MAX_REQUEST_BYTES: u64 = 4096;
const CLIENT_TIMEOUT: Duration = Duration::from_secs(10);

/// Serves until the process ends, which it may do at any time: devices keep their connections.
/// The directory of `socket_path` also receives a lock file, and a state file for each device.
pub fn run_mapper(socket_path: &Path) -> io::Result<Infallible> {
    let directory = socket_path.with_file_name(".");
    pipevol_files::create_private_directory(&directory)?;
    let lock_file = File::create(directory.join("mapper.lock"))?;
    lock_file.try_lock().map_err(|_| {
        io::Error::other(format!("another mapper listens on {}", socket_path.display()))
    })?;
    let driver = NbdDriver::open()?;
    // The subscription precedes the first check of each device, so that no dead socket is missed.
    let dead_links = driver.subscribe_to_dead_links()?;
    let registry = Arc::new(Registry::adopt_devices(driver, directory)?);
    let listener = bind_private_socket(socket_path)?;
    thread::Builder::new().name("dead-links".into()).spawn({
        let registry = registry.clone();
        move || dead_links.forward_events(|index| registry.report_dead_link(index))
    })?;
    tracing::info!(socket = %socket_path.display(), "listening");
    loop {
        let ((stream, _), registry) = (listener.accept()?, registry.clone());
        thread::Builder::new().name("request".into()).spawn(move || {
            if let Err(error) = serve_request(stream, &registry) {
                tracing::debug!(%error, "cannot answer a client");
            }
        })?;
    }
}

fn serve_request(mut stream: UnixStream, registry: &Registry) -> io::Result<()> {
    stream.set_read_timeout(Some(CLIENT_TIMEOUT))?;
    stream.set_write_timeout(Some(CLIENT_TIMEOUT))?;
    let mut message = Vec::new();
    (&stream).take(MAX_REQUEST_BYTES).read_to_end(&mut message)?;
    let response = match serde_json::from_slice(&message) {
        Ok(Request::Map(request)) => serde_json::to_vec(&registry.map_export(&request)),
        Ok(Request::List) => serde_json::to_vec(&Ok::<_, ()>(registry.list_devices())),
        Ok(Request::Refresh { name }) => serde_json::to_vec(&registry.refresh_device(&name)),
        Ok(Request::Unmap { name }) => serde_json::to_vec(&registry.unmap_device(&name)),
        Err(error) => serde_json::to_vec(&Err::<(), _>(
            ErrorKind::InvalidArgument.with_message(format!("invalid request: {error}")),
        )),
    };
    stream.write_all(&response?)
}
