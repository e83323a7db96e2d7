//! The devices of this host, by name.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;

use parking_lot::{Mutex, MutexGuard};
use pipevol_frontend::nbd::wire::FLAG_CAN_MULTI_CONN;

use crate::device::MappedDevice;
use crate::export::{ExportAddress, ExportIdentity, ExportProperties};
use crate::messages::{Device, ErrorKind, Health, MapError, MapRequest};
use crate::netlink::{NbdDriver, Setting};
use crate::records::{MappingRecord, SavedState};
use crate::sysfs::{DeviceIndex, list_indexes};

/// The driver creates the lower ones when it is loaded, and other programs expect them.
const FIRST_INDEX: u32 = 16;

pub struct Registry {
    driver: NbdDriver,
    state_directory: PathBuf,
    devices: Mutex<Vec<Arc<MappedDevice>>>,
}

impl Registry {
    /// Supervises the devices that earlier mappers have created.
    pub fn adopt_devices(driver: NbdDriver, state_directory: PathBuf) -> io::Result<Self> {
        let mut devices = Vec::new();
        for index in list_indexes()? {
            let device = MappedDevice::load(driver, index, &state_directory);
            if let Some(device) = device.map_err(io::Error::other)? {
                device.resume_after_restart();
                devices.push(start_supervisor(device)?);
            }
        }
        Ok(Self { driver, state_directory, devices: devices.into() })
    }

    /// `None` stands for every device.
    pub fn report_dead_link(&self, index: Option<DeviceIndex>) {
        for device in self.devices.lock().iter() {
            if index.is_none_or(|index| index == device.index) {
                device.report_dead_link();
            }
        }
    }

    pub fn list_devices(&self) -> Vec<Device> {
        self.lock_devices().iter().map(|device| device.get_info()).collect()
    }

    pub fn map_export(&self, request: &MapRequest) -> Result<Device, MapError> {
        let address = ExportAddress::parse(&request.uri)?;
        let properties = address.query_properties()?;
        let export_id = request.export_id.unwrap_or(properties.identity.export_id);
        let identity = ExportIdentity { export_id, ..properties.identity };
        properties.check_identity(identity)?;
        let device = match self.find_device(&address.name) {
            Some(device) => device,
            None => self.create_device(&request.uri, &address, &properties)?,
        };
        device.refresh_and_wait();
        let info = device.get_info();
        if device.identity != identity || matches!(info.health, Health::Failed { .. }) {
            return Err(ErrorKind::Conflict.with_message(format!(
                "{} maps an earlier attachment of {1}, or another volume of that name; run \
                 `pipevol volume unmap {1}` first",
                info.path.display(),
                info.name
            )));
        }
        Ok(info)
    }

    pub fn refresh_device(&self, name: &str) -> Result<Device, MapError> {
        let device = self.find_device(name).ok_or_else(|| {
            ErrorKind::NotMapped.with_message(format!("volume {name} is not mapped on this host"))
        })?;
        device.refresh_and_wait();
        Ok(device.get_info())
    }

    pub fn unmap_device(&self, name: &str) -> Result<Option<Device>, MapError> {
        let Some(device) = self.find_device(name) else { return Ok(None) };
        device.unmap()?;
        tracing::info!(name, path = ?device.index.get_device_path(), "unmapped");
        Ok(Some(device.get_info()))
    }

    /// Returns the device of a concurrent request instead, if that was first.
    fn create_device(
        &self,
        uri: &str,
        address: &ExportAddress,
        properties: &ExportProperties,
    ) -> Result<Arc<MappedDevice>, MapError> {
        let name = &address.name;
        // There, the spare socket that a restarted mapper offers would displace the device's.
        if properties.flags & FLAG_CAN_MULTI_CONN == 0 {
            return Err(ErrorKind::InvalidArgument.with_message(format!(
                "{name} is attached with --single-connection; detach it first"
            )));
        }
        let socket = address.open_connection(properties.identity)?;
        let mut devices = self.lock_devices();
        if let Some(device) = devices.iter().find(|device| device.address.name == *name) {
            return Ok(device.clone());
        }
        let index = allocate_index()?;
        let state = SavedState { io_timeout: properties.io_timeout, failure: None };
        state.save(&SavedState::get_path(&self.state_directory, index))?;
        let backend = MappingRecord { uri: uri.into(), identity: properties.identity }.encode();
        let settings = [
            Setting::SizeBytes(properties.size_bytes),
            Setting::ServerFlags(properties.flags),
            Setting::RemoveOnClose(false),
            Setting::ReconnectTimeout(properties.io_timeout),
            Setting::Socket(&socket),
        ];
        let path = index.get_device_path();
        let create_error = |reason: String| {
            ErrorKind::Internal.with_message(format!("cannot create {}: {reason}", path.display()))
        };
        let result = self.driver.create_device(index, &backend, &settings);
        result.map_err(|error| create_error(error.to_string()))?;
        let device = MappedDevice::load(self.driver, index, &self.state_directory)?;
        let device = device.ok_or_else(|| create_error("it needs Linux 5.14 or later".into()))?;
        let device = start_supervisor(device)?;
        devices.push(device.clone());
        tracing::info!(name, ?path, export_id = properties.identity.export_id, "mapped");
        Ok(device)
    }

    fn find_device(&self, name: &str) -> Option<Arc<MappedDevice>> {
        self.lock_devices().iter().find(|device| device.address.name == name).cloned()
    }

    /// Forgets the removed devices.
    fn lock_devices(&self) -> MutexGuard<'_, Vec<Arc<MappedDevice>>> {
        let mut devices = self.devices.lock();
        devices.retain(|device| !device.is_removed());
        devices
    }
}

fn allocate_index() -> io::Result<DeviceIndex> {
    let existing = list_indexes()?;
    let index = (FIRST_INDEX..).map(DeviceIndex).find(|index| !existing.contains(index));
    Ok(index.expect("the range is longer than any list"))
}

fn start_supervisor(device: MappedDevice) -> io::Result<Arc<MappedDevice>> {
    let device = Arc::new(device);
    let supervised = device.clone();
    let thread = thread::Builder::new().name(format!("nbd{}", device.index.0));
    thread.spawn(move || supervised.supervise())?;
    Ok(device)
}
