//! The threads that dial a controller's links and send its commits.
//!
//! After a restart, every volume needs about seven TLS handshakes while its clients wait. On the one worker that
//! runs the volumes' tasks, they took half of that pause. See journal/handover.md.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Handle, Runtime};

const MAX_THREAD_COUNT: usize = 4;

pub fn get_handshake_runtime() -> &'static Handle {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(core_count.min(MAX_THREAD_COUNT)).thread_name("handshake");
        builder.enable_all().build().expect("cannot start the Tokio runtime for handshakes")
    });
    RUNTIME.handle()
}
