//! The attributes of NBD devices in sysfs.

use std::fs;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

const BLOCK_DIRECTORY: &str = "/sys/block";
pub const SECTOR_BYTES: u64 = 512;

/// The number in a device's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DeviceIndex(pub u32);

pub fn list_indexes() -> io::Result<Vec<DeviceIndex>> {
    let entries = fs::read_dir(BLOCK_DIRECTORY)?.collect::<io::Result<Vec<_>>>()?;
    let parse_index =
        |entry: &fs::DirEntry| entry.file_name().to_str()?.strip_prefix("nbd")?.parse().ok();
    Ok(entries.iter().filter_map(parse_index).map(DeviceIndex).collect())
}

impl DeviceIndex {
    pub fn get_device_path(self) -> PathBuf {
        format!("/dev/nbd{}", self.0).into()
    }

    /// Returns `None` if the device does not exist, or is not configured through netlink.
    pub fn read_backend(self) -> io::Result<Option<String>> {
        // The read of an attribute that is removed after its open fails with ENODEV.
        let is_removed = |error: &io::Error| {
            error.kind() == io::ErrorKind::NotFound
                || rustix::io::Errno::from_io_error(error) == Some(rustix::io::Errno::NODEV)
        };
        match self.read_attribute("backend") {
            Err(error) if is_removed(&error) => Ok(None),
            result => result.map(Some),
        }
    }

    pub fn read_size_bytes(self) -> io::Result<u64> {
        Ok(self.read_attribute("size")?.parse::<u64>().map_err(io::Error::other)? * SECTOR_BYTES)
    }

    /// Sets the interval at which the driver looks at each later request. From Linux 6.11, this first waits
    /// for the outstanding requests.
    pub fn set_request_timer(self, interval: Duration) -> io::Result<()> {
        fs::write(self.get_attribute_path("queue/io_timeout"), interval.as_millis().to_string())
    }

    /// The controller gains nothing from sorted requests. This can wait for the outstanding ones too.
    pub fn disable_scheduler(self) -> io::Result<()> {
        fs::write(self.get_attribute_path("queue/scheduler"), "none")
    }

    fn read_attribute(self, name: &str) -> io::Result<String> {
        Ok(String::from_utf8_lossy(&fs::read(self.get_attribute_path(name))?).trim().into())
    }

    fn get_attribute_path(self, name: &str) -> String {
        format!("{BLOCK_DIRECTORY}/nbd{}/{name}", self.0)
    }
}
