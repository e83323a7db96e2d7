//! Passes a device to the next process of a controller, without any message to the client.

use std::io;
use std::sync::Arc;

use pipevol_files::InheritedFile;
use serde::{Deserialize, Serialize};
use vhost::vhost_user::message::VhostUserVringAddr;

use super::{Device, QueueState};
use crate::vhost_user::ProtocolError;
use crate::vhost_user::dirty_log::DirtyLog;
use crate::vhost_user::inflight::{InflightRegion, InheritedInflightRegion};
use crate::vhost_user::mapping::InheritedMapping;
use crate::vhost_user::memory::InheritedRegion;
use crate::vhost_user::notifier::Notifier;
use crate::vhost_user::queue::QueueSettings;

/// The next release reads it, so a new field needs a default.
#[derive(Serialize, Deserialize)]
pub struct InheritedDevice {
    features: u64,
    acknowledges_requests: bool,
    queues: Vec<InheritedQueue>,
    regions: Vec<InheritedRegion>,
    inflight: Option<InheritedInflightRegion>,
    dirty_log: Option<InheritedMapping>,
    request_socket: Option<InheritedFile>,
    known_size_bytes: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct InheritedQueue {
    size: Option<u16>,
    addresses: Option<RingAddresses>,
    next_available: u16,
    is_enabled: bool,
    is_memory_changing: bool,
    kick_eventfd: Option<InheritedFile>,
    call_notifier: Option<InheritedFile>,
    error_notifier: Option<InheritedFile>,
}

#[derive(Serialize, Deserialize)]
struct RingAddresses {
    flags: u32,
    descriptor: u64,
    used: u64,
    available: u64,
    log: u64,
}

impl Device {
    /// Stops the queues, which must have no outstanding request. Drop the device afterwards.
    pub fn suspend_device(&mut self) -> io::Result<InheritedDevice> {
        Ok(InheritedDevice {
            features: self.features,
            acknowledges_requests: self.acknowledges_requests,
            queues: self.queues.iter_mut().map(suspend_queue).collect::<Result<_, _>>()?,
            regions: self.memory.list_inherited_regions()?,
            inflight: self.inflight.as_ref().map(InflightRegion::to_inherited).transpose()?,
            dirty_log: self.dirty_log.as_ref().map(|log| log.0.to_inherited()).transpose()?,
            request_socket: self.request_socket.take().map(InheritedFile),
            known_size_bytes: self.known_size_bytes,
        })
    }

    /// Call it instead of the first message, and `start_queues` next.
    pub fn resume_device(&mut self, inherited: InheritedDevice) -> Result<(), ProtocolError> {
        self.features = inherited.features;
        self.acknowledges_requests = inherited.acknowledges_requests;
        self.request_socket = inherited.request_socket.map(|socket| socket.0);
        self.known_size_bytes = inherited.known_size_bytes;
        inherited.regions.into_iter().try_for_each(|region| self.memory.adopt_region(region))?;
        let map_inflight =
            |region| InflightRegion::from_inherited(region, &self.memory.fault, &self.memory.quota);
        self.inflight = inherited.inflight.map(map_inflight).transpose()?;
        let map_log = |log: InheritedMapping| log.map_again(&self.memory.fault, &self.memory.quota);
        self.dirty_log = inherited.dirty_log.map(map_log).transpose()?.map(DirtyLog);
        for ((queue, inherited), index) in self.queues.iter_mut().zip(inherited.queues).zip(0..) {
            *queue = resume_queue(index, inherited)?;
        }
        Ok(())
    }
}

fn suspend_queue(queue: &mut QueueState) -> io::Result<InheritedQueue> {
    let next_available = match &queue.running {
        Some(handle) => handle.suspend_queue().ok_or(io::ErrorKind::ConnectionAborted)?,
        None => queue.next_available,
    };
    let duplicate_notifier = |notifier: &Option<Arc<Notifier>>| {
        notifier
            .as_deref()
            .map(Notifier::get_file)
            .map(InheritedFile::duplicate_descriptor)
            .transpose()
    };
    let copy_addresses = |VhostUserVringAddr {
                              flags, descriptor, used, available, log, ..
                          }| {
        RingAddresses { flags, descriptor, used, available, log }
    };
    Ok(InheritedQueue {
        size: queue.size,
        addresses: queue.addresses.map(copy_addresses),
        next_available,
        is_enabled: queue.settings.is_enabled,
        is_memory_changing: queue.settings.is_memory_changing,
        kick_eventfd: queue.kick_eventfd.take().map(InheritedFile),
        call_notifier: duplicate_notifier(&queue.settings.call_notifier)?,
        error_notifier: duplicate_notifier(&queue.settings.error_notifier)?,
    })
}

fn resume_queue(index: u32, inherited: InheritedQueue) -> io::Result<QueueState> {
    let create_notifier = |file: Option<InheritedFile>| {
        file.map(|file| Notifier::new(file.0).map(Arc::new)).transpose()
    };
    let copy_addresses = |RingAddresses { flags, descriptor, used, available, log }| {
        VhostUserVringAddr { index, flags, descriptor, used, available, log }
    };
    Ok(QueueState {
        size: inherited.size,
        addresses: inherited.addresses.map(copy_addresses),
        next_available: inherited.next_available,
        kick_eventfd: inherited.kick_eventfd.map(|eventfd| eventfd.0),
        settings: QueueSettings {
            is_enabled: inherited.is_enabled,
            is_memory_changing: inherited.is_memory_changing,
            call_notifier: create_notifier(inherited.call_notifier)?,
            error_notifier: create_notifier(inherited.error_notifier)?,
        },
        running: None,
    })
}
