//! One mapped device: keeps it connected to its export, and removes it.
//!
//! The kernel sends a request again only at its request timeout, and shuts down the request's old socket
//! first. A controller never lets a write from a socket that is shut down replace a later one, so a
//! repeated request is safe.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use crate::export::{ExportAddress, ExportIdentity, ExportProperties};
use crate::messages::{Device, ErrorKind, Health, MapError};
use crate::netlink::{NbdDriver, Setting};
use crate::sysfs::DeviceIndex;

const BACKEND_PREFIX: &str = "pipevol:";
/// NBD cannot announce a resize, so the mapper asks.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Also the least time from a socket's death to its replacement. The kernel's receiver of the old socket
/// must have ended by then, because it would continue a reply on the new one.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
/// Lets the controller's error at the I/O timeout arrive before the kernel repeats the request.
const REQUEST_TIMEOUT_MARGIN: Duration = Duration::from_secs(5);
/// udev opens a device briefly after each change.
const LAST_CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
const LAST_CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What a device maps. It is the device's backend identifier, which later releases must still parse.
#[derive(Serialize, Deserialize)]
pub struct MappingRecord {
    pub uri: String,
    pub identity: ExportIdentity,
}

impl MappingRecord {
    pub fn encode(&self) -> String {
        format!("{BACKEND_PREFIX}{}", serde_json::to_string(self).expect("the record is JSON"))
    }

    fn decode(backend: &str) -> Option<Self> {
        serde_json::from_str(backend.strip_prefix(BACKEND_PREFIX)?).ok()
    }
}

pub fn build_timeout_settings(io_timeout: Duration) -> [Setting<'static>; 2] {
    let round_up = |duration: Duration| duration.as_millis().div_ceil(1000) as u64;
    [
        Setting::RequestTimeoutSeconds(round_up(io_timeout + REQUEST_TIMEOUT_MARGIN)),
        Setting::ReconnectTimeoutSeconds(round_up(io_timeout)),
    ]
}

/// The file holds the reason, and keeps a device failed across a restart of the mapper.
pub fn get_failure_marker_path(state_directory: &Path, index: DeviceIndex) -> PathBuf {
    state_directory.join(format!("nbd{}.failed", index.0))
}

pub struct MappedDevice {
    pub index: DeviceIndex,
    pub address: ExportAddress,
    pub identity: ExportIdentity,
    driver: NbdDriver,
    backend: String,
    failure_marker_path: PathBuf,
    /// Never held across a call that can block.
    status: Mutex<Status>,
    link_died: Condvar,
    /// Serializes refreshes.
    configuration: Mutex<Configuration>,
    /// Separate from `configuration`, because an unmap can block until the device has reconnected.
    unmap_lock: Mutex<()>,
}

struct Status {
    health: Health,
    size_bytes: u64,
    /// The latest death of a socket that is not replaced yet.
    link_died_at: Option<Instant>,
    is_removed: bool,
}

#[derive(Default)]
struct Configuration {
    io_timeout: Option<Duration>,
    reconnected_at: Option<Instant>,
}

impl MappedDevice {
    /// Returns `None` unless a mapper has created the device at `index`.
    pub fn load(
        driver: NbdDriver,
        index: DeviceIndex,
        state_directory: &Path,
    ) -> Result<Option<Self>, MapError> {
        let Some(backend) = index.read_backend()? else { return Ok(None) };
        let Some(record) = MappingRecord::decode(&backend) else { return Ok(None) };
        let failure_marker_path = get_failure_marker_path(state_directory, index);
        let health = match fs::read_to_string(&failure_marker_path) {
            Ok(reason) => Health::Failed { reason },
            Err(error) if error.kind() == io::ErrorKind::NotFound => Health::Connected,
            Err(error) => return Err(error.into()),
        };
        let size_bytes = index.read_size_bytes()?;
        Ok(Some(Self {
            index,
            address: ExportAddress::parse(&record.uri)?,
            identity: record.identity,
            driver,
            backend,
            failure_marker_path,
            status: Status { health, size_bytes, link_died_at: None, is_removed: false }.into(),
            link_died: Condvar::new(),
            configuration: Mutex::default(),
            unmap_lock: Mutex::default(),
        }))
    }

    /// The previous mapper may have ended during an unmap, and a socket may have died since.
    pub fn resume_after_restart(&self) {
        if let Err(error) = self.reconfigure(&[Setting::RemoveOnClose(false)]) {
            tracing::warn!(%error, "cannot adopt a device");
        }
        self.report_dead_link();
    }

    pub fn get_info(&self) -> Device {
        let status = self.status.lock();
        Device {
            name: self.address.name.clone(),
            path: self.index.get_device_path(),
            volume: self.identity.volume,
            export_id: self.identity.export_id,
            size_bytes: status.size_bytes,
            health: status.health.clone(),
        }
    }

    /// Also notices a removal by another program.
    pub fn is_removed(&self) -> bool {
        let is_gone =
            self.index.read_backend().is_ok_and(|text| text.as_ref() != Some(&self.backend));
        let mut status = self.status.lock();
        status.is_removed |= is_gone;
        status.is_removed
    }

    pub fn report_dead_link(&self) {
        self.status.lock().link_died_at = Some(Instant::now());
        self.link_died.notify_one();
    }

    /// Returns once the device is removed.
    pub fn supervise(&self) {
        while !self.is_removed() {
            self.refresh();
            let mut status = self.status.lock();
            let needs_socket =
                status.link_died_at.is_some() && !matches!(status.health, Health::Failed { .. });
            let interval = if needs_socket { RECONNECT_INTERVAL } else { POLL_INTERVAL };
            self.link_died.wait_for(&mut status, interval);
        }
    }

    /// Brings the device in line with its export, and updates its health.
    pub fn refresh(&self) {
        let mut configuration = self.configuration.lock();
        if matches!(self.status.lock().health, Health::Failed { .. }) {
            return;
        }
        let health = match self.follow_export(&mut configuration) {
            Ok(()) => Health::Connected,
            Err(MapError { kind: ErrorKind::WrongExport, message }) => self.fail_device(message),
            Err(error) => Health::Reconnecting { reason: error.message },
        };
        if std::mem::replace(&mut self.status.lock().health, health.clone()) != health {
            let (name, path) = (&self.address.name, self.index.get_device_path());
            tracing::info!(name, ?path, ?health, "health changed");
        }
    }

    fn follow_export(&self, configuration: &mut Configuration) -> Result<(), MapError> {
        let properties = self.address.query_properties()?;
        properties.check_identity(self.identity)?;
        if configuration.io_timeout != Some(properties.io_timeout) {
            self.reconfigure(&build_timeout_settings(properties.io_timeout))?;
            configuration.io_timeout = Some(properties.io_timeout);
        }
        let link_died_at = self.status.lock().link_died_at;
        if let Some(died_at) = link_died_at {
            self.replace_dead_sockets(died_at)?;
            configuration.reconnected_at = Some(Instant::now());
        }
        self.apply_size(&properties, configuration)
    }

    fn replace_dead_sockets(&self, died_at: Instant) -> Result<(), MapError> {
        sleep(RECONNECT_INTERVAL.saturating_sub(died_at.elapsed()));
        let sockets = self.address.open_connections(self.identity)?;
        if self.status.lock().link_died_at != Some(died_at) {
            return Err(ErrorKind::ExportUnavailable.with_message("the connections are closing"));
        }
        self.reconfigure(&[Setting::Sockets(&sockets)])?;
        self.status.lock().link_died_at.take_if(|time| *time == died_at);
        Ok(())
    }

    fn apply_size(
        &self,
        properties: &ExportProperties,
        configuration: &Configuration,
    ) -> Result<(), MapError> {
        if properties.size_bytes <= self.status.lock().size_bytes {
            return Ok(());
        }
        // Linux 6.12 drains the device for a resize, and no device can reconnect meanwhile. The requests
        // of a dead socket would prolong that until their timeout.
        let request_timeout = properties.io_timeout + REQUEST_TIMEOUT_MARGIN;
        if configuration.reconnected_at.is_some_and(|time| time.elapsed() < request_timeout)
            && self.index.has_inflight_requests()?
        {
            return Ok(());
        }
        self.reconfigure(&[Setting::SizeBytes(properties.size_bytes)])?;
        self.status.lock().size_bytes = properties.size_bytes;
        tracing::info!(name = self.address.name, size_bytes = properties.size_bytes, "resized");
        Ok(())
    }

    /// A disconnect would free the device's number, and a stale path could then lead to another volume.
    fn fail_device(&self, cause: String) -> Health {
        let reason = format!("{cause}, so the volume may have changed; unmap it and map it again");
        let result = self.reconfigure(&[Setting::ReconnectTimeoutSeconds(0)]).and_then(|()| {
            Ok(pipevol_files::replace_private_file(&self.failure_marker_path, &reason)?)
        });
        if let Err(error) = result {
            tracing::warn!(%error, "cannot record the failure of a device");
        }
        Health::Failed { reason }
    }

    /// The kernel removes the device only if this close is the last, so no opener in any namespace is missed.
    pub fn unmap(&self) -> Result<(), MapError> {
        let _guard = self.unmap_lock.lock();
        if self.is_removed() {
            return Ok(());
        }
        let path = self.index.get_device_path();
        let create_in_use_error = |user: &str| {
            let (path, name) = (path.display(), &self.address.name);
            ErrorKind::InUse.with_message(format!("{path} of volume {name} is in use: {user}"))
        };
        let flags = OFlags::EXCL.bits().cast_signed();
        let file = match File::options().read(true).custom_flags(flags).open(&path) {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {
                return Err(create_in_use_error("it is mounted, or opened exclusively"));
            }
            result => result?,
        };
        // The export of a volume that has lost writes fails every flush, and must still be unmapped.
        if self.get_info().health == Health::Connected
            && let Err(error) = file.sync_all()
        {
            tracing::warn!(name = self.address.name, %error, "the flush before an unmap failed");
        }
        self.reconfigure(&[Setting::RemoveOnClose(true)])?;
        drop(file);
        let started_at = Instant::now();
        while !self.is_removed() && started_at.elapsed() < LAST_CLOSE_TIMEOUT {
            sleep(LAST_CLOSE_POLL_INTERVAL);
        }
        if self.is_removed() {
            return Ok(());
        }
        self.reconfigure(&[Setting::RemoveOnClose(false)])?;
        Err(create_in_use_error("a process or a loop device has it open"))
    }

    fn reconfigure(&self, settings: &[Setting]) -> Result<(), MapError> {
        let path = self.index.get_device_path();
        let result = match self.is_removed() {
            true => Err(io::ErrorKind::NotFound.into()),
            false => self.driver.reconfigure_device(self.index, &self.backend, settings),
        };
        result.map_err(|error| {
            let message = format!("cannot reconfigure {}: {error}", path.display());
            ErrorKind::Internal.with_message(message)
        })
    }
}
