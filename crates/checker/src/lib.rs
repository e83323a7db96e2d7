//! Checks what clients send and receive against the guarantees, while the history is recorded.
//!
//! The checker performs no I/O and reads no clock: the order of the calls is the real-time order.
//! Call [`Checker::invoke`] before a request is sent, and [`Checker::complete`] after its reply
//! arrives.
//!
//! ```ignore
//! let mut checker = Checker::default();
//! let request = Request::Write { offset: 0, length: 4096, is_durable: false };
//! let (id, operation) = checker.invoke(volume, View::Head, request);
//! checker.complete(id, &execute(operation))?;
//! checker.check_all_answered()?;
//! ```
//!
//! Every check is sound: a history that the guarantees allow never yields a [`Violation`]. The
//! linearizability check is also complete for whole-block writes. With zeroed ranges and sub-block
//! writes, where the problem is NP-complete, it finds the violations that two versions prove.

mod block;
mod checker;
mod content;
mod register;
mod snapshot;
mod violation;
mod volume;

pub use checker::{Checker, Request, Statistics};
pub use content::{SECTOR_SIZE, Value};
pub use violation::{ReadAnomaly, Violation};

pipevol_protocol::define_counter! {
    /// Names an operation by the logical time of its invocation, so ids ascend.
    OperationId(u64);
}

/// Logical time: the number of events recorded so far.
type Time = u64;
const NEVER: Time = Time::MAX;
