//! Ids, data-path frames and replicated records of pipevol.

mod block;
mod catalog;
mod codec;
mod copies;
mod difference;
mod encryption;
mod feature_level;
mod fetch;
mod forwarding;
#[cfg(test)]
mod fuzz;
mod ids;
mod lineage;
mod membership;
mod message;
mod operation;
mod snapshot_group;
mod stage;
mod status;
mod verified_request;
mod version;
mod volume;

pub use block::*;
pub use catalog::*;
pub use codec::*;
pub use copies::*;
pub use difference::*;
pub use encryption::*;
pub use feature_level::*;
pub use fetch::*;
pub use forwarding::*;
pub use ids::*;
pub use lineage::*;
pub use membership::*;
pub use message::*;
pub use operation::*;
pub use snapshot_group::*;
pub use stage::*;
pub use status::*;
pub use verified_request::*;
pub use version::*;
pub use volume::*;
