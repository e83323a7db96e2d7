//! A shard's link to one replica: dials its first connection and its channels.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use pipevol_io::{Context, Link, LinkConnector, LinkTarget};
use pipevol_protocol::{DiskId, Request, Response, StageScope, VolumeId};
use pipevol_replication::LinkId;
use tokio::sync::Semaphore;

use super::channel_policy::{ChannelChange, ChannelPolicy};
use crate::link_connections::LinkConnections;
use crate::link_timer::LinkTimer;

/// What the links of one node share.
#[derive(Clone)]
pub struct LinkSettings {
    pub connector: LinkConnector,
    pub channel_permits: Arc<Semaphore>,
    pub min_channel_count: usize,
}

/// Dials the connections of one volume.
pub struct LinkDialer {
    pub volume: VolumeId,
    pub settings: LinkSettings,
    pub build_target: Box<dyn Fn(DiskId, SocketAddr) -> LinkTarget + Send>,
}

impl LinkDialer {
    fn dial_connection(&self, context: &Context, disk: DiskId, address: SocketAddr) -> Link {
        self.settings.connector.connect(context, (self.build_target)(disk, address))
    }
}

pub struct ReplicaLink {
    pub id: LinkId,
    pub connections: LinkConnections<Request, Response>,
    pub timer: LinkTimer,
    disk: DiskId,
    address: SocketAddr,
    channel_policy: ChannelPolicy,
}

impl ReplicaLink {
    pub fn new(
        context: &Context,
        dialer: &LinkDialer,
        id: LinkId,
        disk: DiskId,
        address: SocketAddr,
    ) -> Self {
        let scope = StageScope::for_replica(dialer.volume, disk);
        Self {
            id,
            connections: LinkConnections::new(
                context,
                dialer.dial_connection(context, disk, address),
            ),
            timer: LinkTimer::for_controller(context, scope),
            disk,
            address,
            channel_policy: ChannelPolicy::new(Instant::now(), dialer.settings.min_channel_count),
        }
    }

    /// Call it with each decision of the shard's [`pipevol_io::OffloadPolicy`].
    pub fn set_offloaded(
        &mut self,
        now: Instant,
        context: &Context,
        dialer: &LinkDialer,
        is_offloaded: bool,
    ) {
        self.channel_policy.record_load(now, self.connections.take_busy_duration());
        self.connections.prefers_first_channel = self.channel_policy.prefers_first_channel();
        let is_offloaded = self.connections.set_offloaded(is_offloaded);
        let (volume, disk, address) = (dialer.volume, self.disk, self.address);
        let channel_count = self.connections.get_channel_count();
        match self.channel_policy.plan_change(now, is_offloaded, channel_count) {
            Some(ChannelChange::Open { added_count }) => {
                let permits = &dialer.settings.channel_permits;
                for permit in
                    (0..added_count).map_while(|_| permits.clone().try_acquire_owned().ok())
                {
                    let connect = || dialer.dial_connection(context, disk, address);
                    if self.connections.open_channel(permit, connect) {
                        tracing::debug!(%volume, %disk, "opening a channel");
                        self.channel_policy.record_dial(now);
                    }
                }
            }
            Some(ChannelChange::LeaveAll) => self.connections.leave_channels(),
            None => {}
        }
    }
}

#[cfg(test)]
mod tests;
