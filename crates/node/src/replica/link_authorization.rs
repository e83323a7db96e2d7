//! Checks the identity and the grant of the controller at the other end of a new link or channel.

use pipevol_api::{Assignments, Claims, Grant, NodeIdentity, Subject, TlsCredential};
use pipevol_io::AcceptedLink;
use pipevol_protocol::{DiskId, JoinRequest, OpenRequest, Request, ShardKey};

/// The listener accepts only the certificates of controller and replica nodes.
pub(super) fn identify_peer(link: &AcceptedLink) -> Option<NodeIdentity> {
    match Claims::from_certificate(&link.certificate)?.subject {
        Subject::Node(node) => Some(node),
        _ => None,
    }
}

/// Returns the store that the link asks for, if its controller may open it in that epoch.
pub(super) fn authorize_link(
    link: &AcceptedLink,
    controller: &NodeIdentity,
    credential: &TlsCredential,
    assignments: &Assignments,
) -> Result<(DiskId, ShardKey), String> {
    let (Request::Open(OpenRequest { disk, key, .. })
    | Request::JoinChannel(JoinRequest { disk, key, .. })) = link.first_frame.message
    else {
        return Err("the first request must be Open or JoinChannel".into());
    };
    let (name, volume, epoch) = (&controller.name, key.volume, link.first_frame.epoch);
    if assignments.permissions.is_revoked(controller) {
        return Err(format!("node {name} was removed from the cluster"));
    }
    if !credential.is_grant_signed(&Grant { controller, volume, epoch }, &link.grant) {
        return Err(format!("node {name} has no grant for volume {volume} in epoch {epoch}"));
    }
    Ok((disk, key))
}
