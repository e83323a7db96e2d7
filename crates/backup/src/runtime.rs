//! The threads that transfers run on. They have a low priority, and share no runtime with a daemon's control path.

use std::pin::Pin;
use std::sync::LazyLock;
use std::task::{Context, Poll, ready};

use tokio::runtime::{Builder, Runtime};
use tokio::task::{JoinError, JoinHandle};

use crate::JOB_PACK_COUNT;

const NICE_VALUE: i32 = 19;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    Builder::new_multi_thread()
        .worker_threads(core_count.min(JOB_PACK_COUNT))
        .thread_name("backup")
        // On Linux this changes only the calling thread, and lowering a priority needs no permission.
        .on_thread_start(|| _ = rustix::process::setpriority_process(None, NICE_VALUE))
        .enable_all()
        .build()
        .expect("cannot start the threads of backups")
});

/// Completes with the task's output. Dropping it cancels the task.
pub struct Transfer<T>(JoinHandle<T>);

pub fn spawn_transfer<T: Send + 'static>(
    task: impl Future<Output = T> + Send + 'static,
) -> Transfer<T> {
    Transfer(RUNTIME.spawn(task))
}

/// Runs `task` in parallel, on the current runtime.
pub(crate) fn spawn_subtask<T: Send + 'static>(
    task: impl Future<Output = T> + Send + 'static,
) -> Transfer<T> {
    Transfer(tokio::spawn(task))
}

impl<T> Future for Transfer<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        match ready!(Pin::new(&mut self.0).poll(context)).map_err(JoinError::try_into_panic) {
            Ok(output) => Poll::Ready(output),
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime is shutting down, and drops the caller too.
            Err(Err(_)) => Poll::Pending,
        }
    }
}

impl<T> Drop for Transfer<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}
