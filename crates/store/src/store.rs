//! The public interface of a store.

use std::time::Instant;

use pipevol_protocol::{
    Fence, Progress, ShardKey, ShardState, StoreError, StoreRequest, StoreResponse,
};

use crate::disk::{DiskRequest, DiskRequestId, DiskResult};

#[derive(Clone, Debug)]
pub struct IndexCache;

impl IndexCache {
    pub fn new(_budget_bytes: u64) -> Self {
        Self
    }
}

#[derive(Clone, Debug, Default)]
pub struct StoreTuning {}

impl StoreTuning {
    pub fn tiny() -> Self {
        Self {}
    }
}

#[derive(Clone, Debug)]
pub struct StoreOptions {
    pub key: ShardKey,
    pub tuning: StoreTuning,
    pub cache: IndexCache,
    pub discards_damaged: bool,
    pub random_seed: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreEvent {
    Opened,
    Response(StoreResponse),
    Failed(StoreError),
}

pub struct Store;

impl Store {
    pub fn open(_options: StoreOptions, _now: Instant) -> Self {
        unimplemented!()
    }
    pub fn handle_request(&mut self, _now: Instant, _request: StoreRequest) {
        unimplemented!()
    }
    pub fn handle_disk_completion(
        &mut self,
        _now: Instant,
        _id: DiskRequestId,
        _result: DiskResult,
    ) {
        unimplemented!()
    }
    pub fn set_available_bytes(&mut self, _now: Instant, _available_bytes: u64) {
        unimplemented!()
    }
    pub fn handle_timeout(&mut self, _now: Instant) {
        unimplemented!()
    }
    pub fn poll_timeout(&self) -> Option<Instant> {
        unimplemented!()
    }
    pub fn poll_disk_request(&mut self, _now: Instant) -> Option<DiskRequest> {
        unimplemented!()
    }
    pub fn poll_event(&mut self) -> Option<StoreEvent> {
        unimplemented!()
    }
    pub fn get_state(&self) -> ShardState {
        unimplemented!()
    }
    pub fn get_fence(&self) -> Fence {
        unimplemented!()
    }
    pub fn get_progress(&self) -> Progress {
        unimplemented!()
    }
}
