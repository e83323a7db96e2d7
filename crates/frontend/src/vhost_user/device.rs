//! The state that one client connection negotiates.
//!
//! A running queue never sees its memory or its rings change. A message that changes them first
//! drains and stops the queue, which then starts again if it is still completely configured.

mod inheritance;

use std::fs::File;
use std::io;
use std::sync::Arc;

use vhost::vhost_user::message::{
    BackendReq, FrontendReq, VhostUserConfig, VhostUserHeaderFlag, VhostUserInflight, VhostUserLog,
    VhostUserMemory, VhostUserProtocolFeatures, VhostUserSingleMemoryRegion,
    VhostUserVirtioFeatures, VhostUserVringAddr, VhostUserVringAddrFlags, VhostUserVringState,
};
use vm_memory::ByteValued;

pub use self::inheritance::InheritedDevice;
use super::dirty_log::DirtyLog;
use super::inflight::InflightRegion;
use super::mapping::SharedMemory;
use super::memory::{GuestMemory, MAX_REGION_COUNT};
use super::notifier::{Notifier, check_eventfd};
use super::queue::{Queue, QueueConfig, QueueSettings};
use super::ring::RingLayout;
use super::worker::{QueueHandle, QueueWorker, share_queue};
use super::{Export, MappingQuota, Message, ProtocolError, check_value};

pub const MAX_QUEUE_COUNT: usize = 64;
const MAX_QUEUE_SIZE: u32 = 1024;
/// The payload of a message that passes an eventfd.
const QUEUE_INDEX_MASK: u64 = 0xff;
const NO_EVENTFD_FLAG: u64 = 0x100;
const HAS_PROTOCOL_FEATURES: u64 = VhostUserVirtioFeatures::PROTOCOL_FEATURES.bits();
const LOGS_WRITES: u64 = VhostUserVirtioFeatures::LOG_ALL.bits();
const PROTOCOL_FEATURES: VhostUserProtocolFeatures = VhostUserProtocolFeatures::MQ
    .union(VhostUserProtocolFeatures::LOG_SHMFD)
    .union(VhostUserProtocolFeatures::REPLY_ACK)
    .union(VhostUserProtocolFeatures::BACKEND_REQ)
    .union(VhostUserProtocolFeatures::CONFIG)
    .union(VhostUserProtocolFeatures::INFLIGHT_SHMFD)
    .union(VhostUserProtocolFeatures::CONFIGURE_MEM_SLOTS);

/// Give `worker` a turn at once, since a kick may have been lost, and then after each kick.
pub struct StartedQueue {
    pub worker: QueueWorker,
    pub kick_eventfd: File,
}

#[derive(Default)]
struct QueueState {
    size: Option<u16>,
    addresses: Option<VhostUserVringAddr>,
    next_available: u16,
    kick_eventfd: Option<File>,
    settings: QueueSettings,
    running: Option<QueueHandle>,
}

impl QueueState {
    async fn stop_queue(&mut self) -> io::Result<&mut Self> {
        if let Some(handle) = &self.running {
            let next_available = handle.drain_queue().await;
            self.running = None;
            self.next_available = next_available.ok_or(io::ErrorKind::ConnectionAborted)?;
        }
        Ok(self)
    }

    fn update_settings(&mut self, update: impl FnOnce(&mut QueueSettings)) {
        update(&mut self.settings);
        if let Some(handle) = &self.running {
            handle.apply_settings(&self.settings);
        }
    }

    /// Returns the rings and the kick eventfd of a queue that is enabled, completely configured, and
    /// not running.
    fn get_start_parameters(&self, memory: &GuestMemory) -> Option<(RingLayout, &File)> {
        let addresses =
            self.addresses.filter(|_| self.settings.is_enabled && self.running.is_none())?;
        let layout = RingLayout {
            size: self.size?,
            descriptor_address: memory.translate_client_address(addresses.descriptor)?,
            available_address: memory.translate_client_address(addresses.available)?,
            used_address: memory.translate_client_address(addresses.used)?,
            log_address: (addresses.flags & VhostUserVringAddrFlags::VHOST_VRING_F_LOG.bits() != 0)
                .then_some(addresses.log),
        };
        Some((layout, self.kick_eventfd.as_ref()?))
    }
}

/// Dropping it ends all access to the client's memory.
pub struct Device {
    export: Export,
    features: u64,
    acknowledges_requests: bool,
    queues: Vec<QueueState>,
    memory: GuestMemory,
    inflight: Option<InflightRegion>,
    /// It is used only while `features` has [`LOGS_WRITES`].
    dirty_log: Option<DirtyLog>,
    /// Carries requests to the client.
    request_socket: Option<File>,
    /// The size that the client last read on this connection.
    known_size_bytes: Option<u64>,
    is_size_announced: bool,
}

impl Device {
    pub fn new(export: Export) -> Self {
        Self {
            export,
            features: 0,
            acknowledges_requests: false,
            queues: (0..MAX_QUEUE_COUNT).map(|_| QueueState::default()).collect(),
            memory: GuestMemory::default(),
            inflight: None,
            dirty_log: None,
            request_socket: None,
            known_size_bytes: None,
            is_size_announced: false,
        }
    }

    /// Shares the limit on mapped memory with other connections. Call it before the first message.
    pub fn set_mapping_quota(&mut self, quota: MappingQuota) {
        self.memory.quota = quota;
    }

    /// Returns the reply. It waits only for the outstanding requests of the queues that it stops.
    /// Call `start_queues` next, or `abort_queues` if this call fails or is cancelled.
    pub async fn handle_message(
        &mut self,
        mut message: Message,
    ) -> Result<Option<Message>, ProtocolError> {
        let request = FrontendReq::try_from(message.request)
            .map_err(|()| ProtocolError::UnsupportedRequest(message.request))?;
        if request != FrontendReq::ADD_MEM_REG {
            self.set_memory_changing(request == FrontendReq::REM_MEM_REG);
        }
        let encode_value = |value: u64| value.to_ne_bytes().to_vec();
        let mut files = Vec::new();
        let payload = match request {
            FrontendReq::GET_FEATURES => {
                encode_value(self.export.get_features() | HAS_PROTOCOL_FEATURES | LOGS_WRITES)
            }
            FrontendReq::GET_PROTOCOL_FEATURES => encode_value(PROTOCOL_FEATURES.bits()),
            FrontendReq::GET_QUEUE_NUM => encode_value(MAX_QUEUE_COUNT as u64),
            FrontendReq::GET_MAX_MEM_SLOTS => encode_value(MAX_REGION_COUNT as u64),
            FrontendReq::GET_CONFIG => self.read_config(&mut message)?,
            FrontendReq::GET_VRING_BASE => {
                let VhostUserVringState { index, .. } = message.take_field()?;
                let queue = self.get_queue(index)?.stop_queue().await?;
                queue.kick_eventfd = None;
                VhostUserVringState::new(index, queue.next_available.into()).as_slice().to_vec()
            }
            FrontendReq::SET_LOG_BASE => {
                self.stop_queues().await?;
                let VhostUserLog { mmap_size, mmap_offset } = message.take_field()?;
                let (file, GuestMemory { fault, quota, .. }) = (message.take_file()?, &self.memory);
                let memory = SharedMemory::map_file(file, mmap_offset, mmap_size, fault, quota)?;
                self.dirty_log = Some(DirtyLog(memory));
                encode_value(0)
            }
            FrontendReq::GET_INFLIGHT_FD => {
                // The struct has padding, so the reply starts as a copy of the request's bytes.
                let mut payload = message.payload.clone();
                let mut layout: VhostUserInflight = message.take_field()?;
                files.push(InflightRegion::create_file(&mut layout)?);
                let range = [layout.mmap_size, layout.mmap_offset].map(encode_value).concat();
                payload[..range.len()].copy_from_slice(&range);
                payload
            }
            _ => {
                self.configure_device(request, &mut message).await?;
                let needs_reply = message.flags & VhostUserHeaderFlag::NEED_REPLY.bits() != 0;
                if !(needs_reply && self.acknowledges_requests) {
                    return Ok(None);
                }
                encode_value((request == FrontendReq::SET_CONFIG).into())
            }
        };
        let flags = VhostUserHeaderFlag::REPLY.bits();
        Ok(Some(Message { request: message.request, flags, payload, files }))
    }

    fn read_config(&mut self, message: &mut Message) -> Result<Vec<u8>, ProtocolError> {
        let range @ VhostUserConfig { offset, size, .. } = message.take_field()?;
        check_value("configuration size", size, size as usize == message.payload.len())?;
        if offset == 0 {
            self.known_size_bytes = Some(self.export.size_bytes);
        }
        // Fields that this version does not know read as zeros.
        let config = self.export.encode_config().into_iter().skip(offset as usize);
        let config = config.chain(std::iter::repeat(0)).take(size as usize);
        Ok(range.as_slice().iter().copied().chain(config).collect())
    }

    async fn configure_device(
        &mut self,
        request: FrontendReq,
        message: &mut Message,
    ) -> Result<(), ProtocolError> {
        match request {
            // The client polls the log, so its eventfd needs no signal.
            FrontendReq::SET_OWNER | FrontendReq::RESET_OWNER | FrontendReq::SET_LOG_FD => {}
            // No field is writable, so the acknowledgement reports a failure. QEMU forwards a guest's
            // write to `writeback` whatever the features are, so it must not end the connection.
            FrontendReq::SET_CONFIG => {}
            FrontendReq::SET_FEATURES => {
                let features: u64 = message.take_field()?;
                if (features ^ self.features) & LOGS_WRITES != 0 {
                    self.stop_queues().await?;
                }
                self.features = features;
                if self.features & HAS_PROTOCOL_FEATURES == 0 {
                    for queue in &mut self.queues {
                        queue.update_settings(|settings| settings.is_enabled = true);
                    }
                }
            }
            FrontendReq::SET_PROTOCOL_FEATURES => {
                let features: u64 = message.take_field()?;
                self.acknowledges_requests =
                    features & VhostUserProtocolFeatures::REPLY_ACK.bits() != 0;
            }
            FrontendReq::SET_BACKEND_REQ_FD => self.request_socket = Some(message.take_file()?),
            FrontendReq::SET_INFLIGHT_FD => {
                self.stop_queues().await?;
                let (layout, file) = (message.take_field()?, message.take_file()?);
                self.inflight = Some(InflightRegion::map_file(
                    layout,
                    file,
                    &self.memory.fault,
                    &self.memory.quota,
                )?);
            }
            FrontendReq::SET_MEM_TABLE => {
                self.stop_queues().await?;
                self.memory.clear_regions();
                for _ in 0..message.take_field::<VhostUserMemory>()?.num_regions {
                    self.memory.add_region(&message.take_field()?, message.take_file()?)?;
                }
            }
            FrontendReq::ADD_MEM_REG => {
                self.stop_queues().await?;
                let region: VhostUserSingleMemoryRegion = message.take_field()?;
                self.memory.add_region(&region, message.take_file()?)?;
            }
            FrontendReq::REM_MEM_REG => {
                self.stop_queues().await?;
                let region: VhostUserSingleMemoryRegion = message.take_field()?;
                self.memory.remove_region(&region);
            }
            FrontendReq::SET_VRING_KICK
            | FrontendReq::SET_VRING_CALL
            | FrontendReq::SET_VRING_ERR => {
                self.set_eventfd(request, message).await?;
            }
            _ => self.configure_queue(request, message).await?,
        }
        Ok(())
    }

    async fn set_eventfd(
        &mut self,
        request: FrontendReq,
        message: &mut Message,
    ) -> Result<(), ProtocolError> {
        let payload: u64 = message.take_field()?;
        let queue = self.get_queue((payload & QUEUE_INDEX_MASK) as u32)?;
        // The kernel drops a passed descriptor if this process has too many. The guest would then
        // wait for interrupts forever, so only the flag can say that there is no eventfd.
        let file = (payload & NO_EVENTFD_FLAG == 0).then(|| message.take_file()).transpose()?;
        if request == FrontendReq::SET_VRING_KICK {
            // Without a kick eventfd, an idle queue would have to be polled.
            let eventfd = file.ok_or(ProtocolError::MissingFile)?;
            check_eventfd(&eventfd)?;
            queue.stop_queue().await?.kick_eventfd = Some(eventfd);
            return Ok(());
        }
        let notifier = file.map(Notifier::new).transpose()?.map(Arc::new);
        queue.update_settings(|settings| match request {
            FrontendReq::SET_VRING_CALL => settings.call_notifier = notifier,
            _ => settings.error_notifier = notifier,
        });
        Ok(())
    }

    async fn configure_queue(
        &mut self,
        request: FrontendReq,
        message: &mut Message,
    ) -> Result<(), ProtocolError> {
        match request {
            FrontendReq::SET_VRING_NUM => {
                let VhostUserVringState { index, num: size } = message.take_field()?;
                check_value("queue size", size, size.is_power_of_two() && size <= MAX_QUEUE_SIZE)?;
                self.get_queue(index)?.stop_queue().await?.size = Some(size as u16);
            }
            FrontendReq::SET_VRING_BASE => {
                let VhostUserVringState { index, num: base } = message.take_field()?;
                self.get_queue(index)?.stop_queue().await?.next_available = base as u16;
            }
            FrontendReq::SET_VRING_ADDR => {
                let addresses: VhostUserVringAddr = message.take_field()?;
                for address in [addresses.descriptor, addresses.available, addresses.used] {
                    let is_mapped = self.memory.translate_client_address(address).is_some();
                    check_value("ring address, outside the shared memory", address, is_mapped)?;
                }
                self.get_queue(addresses.index)?.stop_queue().await?.addresses = Some(addresses);
            }
            FrontendReq::SET_VRING_ENABLE => {
                let VhostUserVringState { index, num: state } = message.take_field()?;
                self.get_queue(index)?.update_settings(|settings| settings.is_enabled = state != 0);
            }
            _ => return Err(ProtocolError::UnsupportedRequest(message.request)),
        }
        Ok(())
    }

    fn get_queue(&mut self, index: u32) -> Result<&mut QueueState, ProtocolError> {
        let error = ProtocolError::InvalidValue { name: "queue index", value: index.into() };
        self.queues.get_mut(index as usize).ok_or(error)
    }

    async fn stop_queues(&mut self) -> io::Result<()> {
        // The queues drain concurrently, so that all of them take at most one I/O timeout.
        for queue in &self.queues {
            let settings = QueueSettings { is_enabled: false, ..queue.settings.clone() };
            queue.running.iter().for_each(|handle| handle.apply_settings(&settings));
        }
        for queue in &mut self.queues {
            queue.stop_queue().await?;
        }
        Ok(())
    }

    /// Abandons the outstanding requests, and waits until every worker has been dropped.
    pub async fn abort_queues(&self) {
        self.queues.iter().flat_map(|queue| &queue.running).for_each(QueueHandle::abort_queue);
        self.drain_queues().await;
    }

    /// Lets the outstanding requests complete, and waits until every worker has been dropped.
    pub async fn drain_queues(&self) {
        for queue in &self.queues {
            if let Some(handle) = &queue.running {
                handle.drain_queue().await;
            }
        }
    }

    pub fn can_start_queue(&self) -> bool {
        self.queues.iter().any(|queue| queue.get_start_parameters(&self.memory).is_some())
    }

    /// Starts each queue that is enabled, completely configured, and not running.
    pub fn start_queues(&mut self) -> Result<Vec<StartedQueue>, ProtocolError> {
        let mut started = Vec::new();
        self.memory.dirty_log = self.dirty_log.clone().filter(|_| self.features & LOGS_WRITES != 0);
        for (index, queue) in self.queues.iter_mut().enumerate() {
            let Some((layout, kick_eventfd)) = queue.get_start_parameters(&self.memory) else {
                continue;
            };
            let inflight = self.inflight.as_ref().map(|region| region.open_log(index, layout.size));
            let (handle, worker) = share_queue(Queue::new(QueueConfig {
                memory: self.memory.clone(),
                layout,
                next_available: queue.next_available,
                inflight: inflight.transpose()?,
                features: self.features,
                serial: self.export.build_serial(),
                settings: queue.settings.clone(),
            })?);
            started.push(StartedQueue { worker, kick_eventfd: kick_eventfd.try_clone()? });
            queue.running = Some(handle);
            // QEMU ignores an announcement that arrives while the device is stopped.
            self.is_size_announced = false;
        }
        Ok(started)
    }

    /// QEMU changes a region by removing it and adding its replacement, while the guest runs. From a
    /// removal until a message of another kind, a request outside the memory therefore waits.
    pub fn is_memory_changing(&self) -> bool {
        self.queues[0].settings.is_memory_changing
    }

    /// The protocol does not mark the end of a change, so the caller ends it after a timeout.
    pub fn set_memory_changing(&mut self, is_changing: bool) {
        if self.is_memory_changing() != is_changing {
            for queue in &mut self.queues {
                queue.update_settings(|settings| settings.is_memory_changing = is_changing);
            }
        }
    }

    pub fn set_size(&mut self, size_bytes: u64) {
        self.is_size_announced &= size_bytes == self.export.size_bytes;
        self.export.size_bytes = size_bytes;
    }

    /// Also true after a reconnect, because QEMU then keeps a size that may be outdated.
    pub fn needs_size_announcement(&self) -> bool {
        !self.is_size_announced
            && self.known_size_bytes != Some(self.export.size_bytes)
            && self.request_socket.is_some()
            && self.queues.iter().any(|queue| queue.running.is_some())
    }

    /// Asks the client to read the configuration space again.
    pub fn announce_size(&mut self) -> io::Result<()> {
        self.is_size_announced = true;
        let message =
            Message { request: BackendReq::CONFIG_CHANGE_MSG.into(), ..Message::default() };
        self.request_socket.iter().try_for_each(|socket| message.send_to_socket(socket))
    }
}
