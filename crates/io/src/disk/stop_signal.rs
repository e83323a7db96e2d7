//! Ends a task whose messages have no variant for that.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Waker;

#[derive(Default)]
pub(super) struct StopSignal {
    is_requested: AtomicBool,
    waker: OnceLock<Waker>,
}

impl StopSignal {
    pub fn register_waker(&self, waker: &Waker) {
        self.waker.get_or_init(|| waker.clone());
    }

    pub fn request_stop(&self) {
        self.is_requested.store(true, Ordering::Release);
        self.waker.get().into_iter().for_each(Waker::wake_by_ref);
    }

    pub fn is_requested(&self) -> bool {
        self.is_requested.load(Ordering::Acquire)
    }
}
