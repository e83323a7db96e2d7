//! A mapper whose devices are loop devices on files, for a kernel without the NBD driver.

use std::collections::BTreeMap;
use std::fs::OpenOptions;
use std::io::Read;
use std::os::unix::net::UnixListener;
use std::sync::{Arc, Mutex};

use pipevol_api::Client;
use pipevol_mapping::{Device, ErrorKind, Health, MapError, Request};
use serde_json::{Value, json};

use super::*;

#[derive(Clone)]
pub struct LoopMapper {
    pub devices: Arc<Mutex<BTreeMap<String, Device>>>,
    directory: PathBuf,
    client: Client,
}

impl LoopMapper {
    pub fn start(cluster: &TestCluster) -> Self {
        let listener = UnixListener::bind(get_mapper_socket(cluster)).unwrap();
        let mapper = Self {
            devices: Arc::default(),
            directory: cluster.get_directory().into(),
            client: cluster.client.clone(),
        };
        let server = mapper.clone();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().map(Result::unwrap) {
                let mut message = Vec::new();
                if stream.read_to_end(&mut message).is_ok()
                    && let Ok(request) = serde_json::from_slice(&message)
                {
                    // A killed plugin reads no response.
                    _ = serde_json::to_writer(stream, &server.handle_request(request));
                }
            }
        });
        mapper
    }

    pub fn get_file_path(&self, volume: &str) -> PathBuf {
        self.directory.join(format!("{volume}.raw"))
    }

    /// Creates the volume's file if necessary, with the volume's size.
    pub fn open_file(&self, volume: &str) -> File {
        let file = OpenOptions::new()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(self.get_file_path(volume))
            .unwrap();
        file.set_len(block_on(self.client.get_volume(volume)).unwrap().size_bytes).unwrap();
        file
    }

    pub fn remove_devices(&self) {
        for device in std::mem::take(&mut *self.devices.lock().unwrap()).into_values() {
            build_command("blockdev", "--setrw").arg(&device.path).expect_success();
            build_command("losetup", "--detach").arg(device.path).expect_success();
        }
    }

    fn handle_request(&self, request: Request) -> Result<Value, MapError> {
        let mut devices = self.devices.lock().unwrap();
        Ok(match request {
            Request::List => json!(Vec::from_iter(devices.values())),
            Request::Map(request) => {
                let name = request.uri.split(['/', '?']).nth(3).unwrap();
                let device = devices.entry(name.into()).or_insert_with(|| Device {
                    name: name.into(),
                    size_bytes: self.open_file(name).metadata().unwrap().len(),
                    path: build_command("losetup", "--find --show")
                        .arg(self.get_file_path(name))
                        .expect_success()
                        .into(),
                    volume: block_on(self.client.get_volume(name)).unwrap().id,
                    export_id: request.export_id.unwrap(),
                    health: Health::Connected,
                });
                if Some(device.export_id) != request.export_id {
                    return Err(ErrorKind::Conflict.with_message("another export is mapped"));
                }
                json!(device)
            }
            Request::Refresh { name } => {
                let device = devices.get_mut(&name).unwrap();
                device.size_bytes = self.open_file(&name).metadata().unwrap().len();
                build_command("losetup", "--set-capacity").arg(&device.path).expect_success();
                json!(device)
            }
            Request::Unmap { name } => {
                let device = devices.remove(&name).unwrap();
                build_command("losetup", "--detach").arg(&device.path).expect_success();
                json!(device)
            }
        })
    }
}
