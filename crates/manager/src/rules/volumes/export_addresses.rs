//! Keeps two exports from competing for one TCP address. After a restart, either could bind it first.

use std::net::SocketAddr;

use pipevol_api::{ApiError, ErrorCode, ExportSpec};
use pipevol_protocol::VolumeId;

use super::Volumes;
use crate::rules::nodes::Nodes;

impl Volumes {
    /// Refuses `spec`, an export of the volume `id`, if another export on the machine of `controller` has its address.
    pub(super) fn require_free_address(
        &self,
        nodes: &Nodes,
        controller: &str,
        id: VolumeId,
        spec: &ExportSpec,
    ) -> Result<(), ApiError> {
        let Some(address) = spec.listen else { return Ok(()) };
        let machine_ip = nodes[controller].record.registration.address.ip();
        let nodes = nodes.values().filter(|node| {
            node.record.name == controller
                || (node.is_up() && node.record.registration.address.ip() == machine_ip)
        });
        for volume in nodes.flat_map(|node| self.list_attached_volumes(node)) {
            for other in self.by_id[&volume].record.exports.iter().map(|export| &export.spec) {
                if (volume, other.view) != (id, spec.view)
                    && other.listen.is_some_and(|used| {
                        covers_address(used, address) || covers_address(address, used)
                    })
                {
                    return Err(ErrorCode::FailedPrecondition.with_message(format!(
                        "{} cannot listen on {address}, which is already in use by the export of {}; \
                         detach that, or pass another --listen",
                        spec.name, super::commands::describe_other_volume(&spec.name, &other.name)
                    )));
                }
            }
        }
        Ok(())
    }
}

/// `::` also covers IPv4, but `0.0.0.0` does not cover IPv6.
fn covers_address(listen: SocketAddr, address: SocketAddr) -> bool {
    let is_wildcard = listen.ip().is_unspecified() && (listen.is_ipv6() || address.is_ipv4());
    listen.port() == address.port() && (is_wildcard || listen.ip() == address.ip())
}
