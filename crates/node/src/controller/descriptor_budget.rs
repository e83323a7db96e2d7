//! Reserves file descriptors for the clients of the volumes that the node already has.

use pipevol_api::StoreLimit;

use crate::descriptor_limit::{get_channel_limit, get_descriptor_limit};

/// For Tokio, listeners, locks and connections to managers.
const BASE_DESCRIPTOR_COUNT: u64 = 32;
const DESCRIPTORS_PER_EVENT_LOOP: u64 = 3;
/// One link. The others are the store's share of its volume's listeners and client connections.
const DESCRIPTORS_PER_STORE: u64 = 4;

/// The manager assigns no further volume once the node's volumes have this many stores.
pub(super) fn get_store_limit(event_loop_count: usize) -> StoreLimit {
    let max_descriptor_count = get_descriptor_limit();
    let base_count = BASE_DESCRIPTOR_COUNT
        + get_channel_limit()
        + DESCRIPTORS_PER_EVENT_LOOP * event_loop_count as u64;
    let max_store_count = max_descriptor_count.saturating_sub(base_count) / DESCRIPTORS_PER_STORE;
    StoreLimit { max_store_count, max_descriptor_count }
}
