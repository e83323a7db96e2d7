//! The parts of the `pipevol` command that its subcommands and the end-to-end tests share.

pub mod cluster;

use std::sync::LazyLock;

pub use pipevol_api::units;
use tokio::runtime::{Builder, Runtime};

/// Runs `future`, such as an API call, from any thread that is not inside a Tokio runtime.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build();
        runtime.expect("cannot start the Tokio runtime")
    });
    RUNTIME.block_on(future)
}
