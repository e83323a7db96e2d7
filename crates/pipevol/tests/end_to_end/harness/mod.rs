//! What the tests share. Everything here panics on failure.

mod cluster;
mod command;
mod data;
mod etcd;
mod export;
mod guest;
mod release;
mod s3;
mod volume;

use std::fmt::Debug;
use std::time::{Duration, Instant};

pub use self::cluster::*;
pub use self::command::*;
pub use self::data::*;
pub use self::etcd::*;
pub use self::export::*;
pub use self::guest::*;
pub use self::release::*;
pub use self::s3::*;
pub use self::volume::*;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_pipevol");
pub const MIB: u64 = 1 << 20;
pub const REPLICAS: [&str; 3] = ["replica-1", "replica-2", "replica-3"];
/// Detects a hang. It is no assertion about speed.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(90);

/// Returns the first result of `observe` that satisfies `is_expected`.
#[track_caller]
pub fn wait_until<T: Debug>(mut observe: impl FnMut() -> T, is_expected: impl Fn(&T) -> bool) -> T {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        let value = observe();
        if is_expected(&value) {
            return value;
        }
        assert!(Instant::now() < deadline, "after {WAIT_TIMEOUT:?}, the value is still {value:?}");
        std::thread::sleep(Duration::from_millis(40));
    }
}

#[track_caller]
pub fn assert_contains(text: impl AsRef<str>, expected: &str) {
    let text = text.as_ref();
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}
