//! Calls the mapper of this host.

use std::io;
use std::path::PathBuf;

use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use crate::messages::{Device, ErrorKind, MapError, MapRequest, Request};

/// Every call is idempotent. One that is cancelled may still take effect.
#[derive(Clone, Debug)]
pub struct MapperClient {
    socket_path: PathBuf,
}

impl MapperClient {
    pub fn new(socket_path: impl Into<PathBuf>) -> Self {
        Self { socket_path: socket_path.into() }
    }

    /// Returns the export's device, which is created unless it exists.
    pub async fn map_export(&self, request: &MapRequest) -> Result<Device, MapError> {
        self.call_mapper(Request::Map(request.clone())).await
    }

    pub async fn list_devices(&self) -> Result<Vec<Device>, MapError> {
        self.call_mapper(Request::List).await
    }

    pub async fn find_device(&self, name: &str) -> Result<Option<Device>, MapError> {
        Ok(self.list_devices().await?.into_iter().find(|device| device.name == name))
    }

    /// Checks the export's size and the device's health now, as the mapper does each second. A resize
    /// waits for the outstanding requests, so a stalled device can still have its old size.
    pub async fn refresh_device(&self, name: &str) -> Result<Device, MapError> {
        self.call_mapper(Request::Refresh { name: name.into() }).await
    }

    /// Returns the removed device, if there was one. The export stays attached.
    pub async fn unmap_device(&self, name: &str) -> Result<Option<Device>, MapError> {
        self.call_mapper(Request::Unmap { name: name.into() }).await
    }

    async fn call_mapper<T: DeserializeOwned>(&self, request: Request) -> Result<T, MapError> {
        self.exchange_messages(request).await.map_err(|error| {
            let advice = match error.kind() {
                io::ErrorKind::PermissionDenied => "run this as root",
                _ => {
                    "start it with `systemctl enable --now pipevol-mapper`, or run `pipevol mapper`"
                }
            };
            let path = self.socket_path.display();
            ErrorKind::ServiceUnavailable
                .with_message(format!("no answer from the mapper at {path}: {error}; {advice}"))
        })?
    }

    async fn exchange_messages<T: DeserializeOwned>(&self, request: Request) -> io::Result<T> {
        let mut stream = UnixStream::connect(&self.socket_path).await?;
        stream.write_all(&serde_json::to_vec(&request)?).await?;
        stream.shutdown().await?;
        let mut response = Vec::new();
        stream.read_to_end(&mut response).await?;
        Ok(serde_json::from_slice(&response)?)
    }
}
