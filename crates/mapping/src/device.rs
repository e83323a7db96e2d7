//! One mapped device: keeps it connected to its export, and removes it.
//!
//! A device has one socket and no request timeout. The kernel then never repeats a request of a live socket.
//! It repeats one whose socket has been replaced, at the next tick of that request's timer, and has shut
//! down the old socket before. A controller never lets a write from such a socket replace a later one.
//!
//! With several sockets, every timeout would cost a socket, and replies can be lost: see journal/volume-map.md.

use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle, sleep};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::fs::OFlags;

use crate::export::{ExportAddress, ExportIdentity, ExportProperties};
use crate::messages::{Device, ErrorKind, Health, MapError};
use crate::netlink::{NbdDriver, Setting};
use crate::records::{MappingRecord, SavedState};
use crate::sysfs::DeviceIndex;

/// NBD cannot announce a resize, so the mapper asks.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Also the least time from a socket's death to its replacement. The kernel's receiver of the old socket
/// must have ended by then, because it would continue a reply on the new one.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the pause after a reconnect. At each tick, the kernel also logs a line about the request.
const REQUEST_TIMER: Duration = Duration::from_secs(2);
/// How long a command waits for the kernel, or for udev, which opens a device briefly after each change.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(2);
const SETTLE_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct MappedDevice {
    pub index: DeviceIndex,
    pub address: ExportAddress,
    pub identity: ExportIdentity,
    driver: NbdDriver,
    backend: String,
    state_path: PathBuf,
    /// Never held across a call that can block.
    status: Mutex<Status>,
    link_died: Condvar,
    /// Serializes refreshes.
    supervision: Mutex<Supervision>,
    /// Separate from `supervision`, because an unmap can block until the device has reconnected.
    unmap_lock: Mutex<()>,
}

struct Status {
    health: Health,
    size_bytes: u64,
    /// Present until the dead socket is replaced.
    link_died_at: Option<Instant>,
    is_removed: bool,
}

struct Supervision {
    saved: SavedState,
    unreachable_since: Option<Instant>,
    /// Whether the kernel has the timeouts of a working device.
    has_timeouts: bool,
    has_request_timer: bool,
    /// Runs the changes that wait for the outstanding requests, which may need a reconnect first.
    queue_update: Option<JoinHandle<Result<(), MapError>>>,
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
        let state_path = SavedState::get_path(state_directory, index);
        let saved = SavedState::load(&state_path);
        let health =
            saved.failure.clone().map_or(Health::Connected, |reason| Health::Failed { reason });
        let size_bytes = index.read_size_bytes()?;
        let supervision = Supervision {
            saved,
            unreachable_since: None,
            has_timeouts: false,
            has_request_timer: false,
            queue_update: None,
        };
        Ok(Some(Self {
            index,
            address: ExportAddress::parse(&record.uri)?,
            identity: record.identity,
            driver,
            backend,
            state_path,
            status: Status { health, size_bytes, link_died_at: None, is_removed: false }.into(),
            link_died: Condvar::new(),
            supervision: supervision.into(),
            unmap_lock: Mutex::default(),
        }))
    }

    /// The previous mapper may have ended during an unmap, and the socket may have died since.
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
    pub fn supervise(self: &Arc<Self>) {
        while !self.is_removed() {
            self.refresh();
            let mut status = self.status.lock();
            let needs_socket =
                status.link_died_at.is_some() && !matches!(status.health, Health::Failed { .. });
            let interval = if needs_socket { RECONNECT_INTERVAL } else { POLL_INTERVAL };
            self.link_died.wait_for(&mut status, interval);
        }
    }

    pub fn refresh_and_wait(self: &Arc<Self>) {
        self.refresh();
        wait_until_settled(|| {
            self.supervision.lock().queue_update.as_ref().is_none_or(JoinHandle::is_finished)
        });
    }

    /// Brings the device in line with its export, and updates its health.
    fn refresh(self: &Arc<Self>) {
        let (mut supervision, started_at) = (self.supervision.lock(), Instant::now());
        let health = match supervision.saved.failure.clone() {
            Some(reason) => Health::Failed { reason },
            None => match self.follow_export(&mut supervision) {
                Ok(()) => Health::Connected,
                Err(MapError { kind: ErrorKind::WrongExport, message }) => {
                    self.record_failure(&mut supervision.saved, &message)
                }
                Err(error) => Health::Reconnecting { reason: error.message },
            },
        };
        let unreachable_since = supervision.unreachable_since.unwrap_or(started_at);
        supervision.unreachable_since = (health != Health::Connected).then_some(unreachable_since);
        let is_expired = |since: Instant| since.elapsed() >= supervision.saved.io_timeout;
        if supervision.saved.failure.is_some()
            || supervision.unreachable_since.is_some_and(is_expired)
        {
            self.fail_requests(&mut supervision);
        }
        if std::mem::replace(&mut self.status.lock().health, health.clone()) != health {
            let (name, path) = (&self.address.name, self.index.get_device_path());
            tracing::info!(name, ?path, ?health, "health changed");
        }
    }

    fn follow_export(self: &Arc<Self>, supervision: &mut Supervision) -> Result<(), MapError> {
        let properties = self.address.query_properties()?;
        properties.check_identity(self.identity)?;
        if !supervision.has_timeouts || supervision.saved.io_timeout != properties.io_timeout {
            self.reconfigure(&[
                Setting::RequestTimeout(Duration::ZERO),
                Setting::ReconnectTimeout(properties.io_timeout),
            ])?;
            (supervision.has_timeouts, supervision.has_request_timer) = (true, false);
            supervision.saved.io_timeout = properties.io_timeout;
            self.save_state(&supervision.saved);
        }
        let link_died_at = self.status.lock().link_died_at;
        if let Some(died_at) = link_died_at {
            self.replace_socket(died_at)?;
        }
        self.start_queue_update(supervision, properties)
    }

    fn replace_socket(&self, died_at: Instant) -> Result<(), MapError> {
        sleep(RECONNECT_INTERVAL.saturating_sub(died_at.elapsed()));
        let socket = self.address.open_connection(self.identity)?;
        if self.status.lock().link_died_at != Some(died_at) {
            return Err(ErrorKind::ExportUnavailable.with_message("the connection has just closed"));
        }
        self.reconfigure(&[Setting::Socket(&socket)])?;
        self.status.lock().link_died_at.take_if(|time| *time == died_at);
        Ok(())
    }

    fn start_queue_update(
        self: &Arc<Self>,
        supervision: &mut Supervision,
        properties: ExportProperties,
    ) -> Result<(), MapError> {
        if let Some(update) = supervision.queue_update.take_if(|update| update.is_finished())
            && let Ok(Err(error)) = update.join()
        {
            tracing::warn!(name = self.address.name, %error, "cannot update the device's queue");
            supervision.has_timeouts = false;
        }
        let has_grown = properties.size_bytes > self.status.lock().size_bytes;
        if supervision.queue_update.is_none() && (has_grown || !supervision.has_request_timer) {
            let device = self.clone();
            supervision.queue_update = Some(thread::Builder::new().spawn(move || {
                if has_grown {
                    device.grow_device(&properties)?;
                }
                device.index.set_request_timer(REQUEST_TIMER)?;
                Ok(device.index.disable_scheduler()?)
            })?);
            supervision.has_request_timer = true;
        }
        Ok(())
    }

    /// Linux 6.12 waits for the outstanding requests during a resize, and no device can reconnect meanwhile.
    /// Those requests therefore need a timeout, but not the short timer.
    fn grow_device(&self, properties: &ExportProperties) -> Result<(), MapError> {
        let (size_bytes, timeout) = (properties.size_bytes, properties.get_reply_timeout());
        self.index.set_request_timer(timeout)?;
        self.reconfigure(&[Setting::RequestTimeout(timeout)])?;
        // The driver applies the size first.
        self.reconfigure(&[
            Setting::SizeBytes(size_bytes),
            Setting::RequestTimeout(Duration::ZERO),
        ])?;
        self.status.lock().size_bytes = size_bytes;
        tracing::info!(name = self.address.name, size_bytes, "resized");
        Ok(())
    }

    /// A disconnect would free the device's number, and a stale path could then lead to another volume.
    fn fail_requests(&self, supervision: &mut Supervision) {
        supervision.has_timeouts = false;
        let settings =
            [Setting::RequestTimeout(REQUEST_TIMER), Setting::ReconnectTimeout(Duration::ZERO)];
        if let Err(error) = self.reconfigure(&settings) {
            tracing::warn!(name = self.address.name, %error, "cannot fail the device's requests");
        }
    }

    fn record_failure(&self, saved: &mut SavedState, cause: &str) -> Health {
        let reason = format!("{cause}, so the volume may have changed; unmap it and map it again");
        saved.failure = Some(reason.clone());
        self.save_state(saved);
        Health::Failed { reason }
    }

    /// A full /run must not keep a device from reconnecting. After a removal, the file can be another's.
    fn save_state(&self, saved: &SavedState) {
        if !self.is_removed()
            && let Err(error) = saved.save(&self.state_path)
        {
            tracing::warn!(name = self.address.name, %error, "cannot save the device's state");
        }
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
        if wait_until_settled(|| self.is_removed()) {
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

/// Returns whether `is_settled` became true in time.
fn wait_until_settled(is_settled: impl Fn() -> bool) -> bool {
    let started_at = Instant::now();
    while !is_settled() {
        if started_at.elapsed() >= SETTLE_TIMEOUT {
            return false;
        }
        sleep(SETTLE_POLL_INTERVAL);
    }
    true
}
