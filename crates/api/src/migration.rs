//! What the two controller nodes of a live migration are told, and what they report.

use std::net::SocketAddr;

use pipevol_protocol::{ExportId, WriteGeneration};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::ExportState;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MigrationRole {
    /// The node owns the volume, and executes the requests that `destination` forwards for `export`.
    Source {
        destination: String,
        export: ExportId,
        /// The node must sync and stop. The commit of that stop moves the volume.
        is_committed: bool,
    },
    /// The node runs no controller, and forwards the requests of the assignment's export.
    Destination(ForwardTarget),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwardTarget {
    pub node: String,
    pub address: SocketAddr,
    #[serde(default)]
    pub generation: WriteGeneration,
}

/// Each names the destination's export.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MigrationReport {
    /// The destination has a client, and the source has none.
    SourceIsUnused(ExportId),
    /// A client of the source would overwrite a forwarded write of this generation, which must therefore end.
    LocalWriteWaits(ExportId, WriteGeneration),
    Destination(ExportId, ExportState),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct MigrationInfo {
    /// The controller node that forwards its export's requests until the volume moves there.
    pub node: String,
    /// Absent until that export listens.
    pub uri: Option<String>,
    pub is_committed: bool,
}
