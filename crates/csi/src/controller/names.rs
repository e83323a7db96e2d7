//! Converts between an orchestrator's names, ids and page tokens and those of the cluster.

use pipevol_api::{GroupMember, validate_full_name, validate_name};
use ring::digest::{SHA256, digest};
use tonic::Status;

use crate::errors::CallResult;

const DERIVED_NAME_PREFIX: &str = "csi-";
const CLONE_SNAPSHOT_PREFIX: &str = "csi-clone-";
const PAGE_TOKEN_PREFIX: &str = ">";

pub fn is_valid_name(name: &str) -> bool {
    validate_name("volume", name).is_ok()
}

/// The id of a volume is its full name, which may start with a project.
pub fn is_valid_id(id: &str) -> bool {
    validate_full_name("volume", id).is_ok()
}

/// 128 bits, in hexadecimal.
pub fn compute_digest(text: &str) -> String {
    digest(&SHA256, text.as_bytes()).as_ref()[..16]
        .iter()
        .map(|byte| format!("{byte:02x}"))
        .collect()
}

/// An orchestrator's name may be any text. No two of them have the same result.
pub fn derive_name(name: &str) -> String {
    match is_valid_name(name) && !name.starts_with(DERIVED_NAME_PREFIX) {
        true => name.into(),
        false => format!("{DERIVED_NAME_PREFIX}{}", compute_digest(name)),
    }
}

/// The temporary snapshot from which the volume `clone_name` is cloned.
pub fn derive_clone_snapshot_name(clone_name: &str) -> String {
    format!("{CLONE_SNAPSHOT_PREFIX}{}", compute_digest(clone_name))
}

pub fn is_clone_snapshot(name: &str) -> bool {
    name.starts_with(CLONE_SNAPSHOT_PREFIX)
}

/// Returns `None` if no snapshot can have that id.
pub fn parse_snapshot_id(id: &str) -> Option<GroupMember> {
    let (volume, snapshot) =
        id.split_once('@').filter(|names| is_valid_id(names.0) && is_valid_name(names.1))?;
    Some(GroupMember { volume: volume.into(), snapshot: snapshot.into() })
}

pub fn format_page_token(next_after: Option<String>) -> String {
    next_after.map(|name| format!("{PAGE_TOKEN_PREFIX}{name}")).unwrap_or_default()
}

/// Returns the `after` and the `limit` of a list's query.
pub fn parse_page_request(
    token: &str,
    max_entries: i32,
) -> CallResult<(Option<String>, Option<usize>)> {
    let limit = usize::try_from(max_entries).map_err(|_| {
        Status::invalid_argument(format!("max_entries must not be negative, but is {max_entries}"))
    })?;
    let after = token.strip_prefix(PAGE_TOKEN_PREFIX);
    if after.is_none() && !token.is_empty() {
        return Err(Status::aborted(format!(
            "the starting_token {token:?} is not from this driver"
        )));
    }
    Ok((after.map(String::from), Some(limit).filter(|limit| *limit > 0)))
}
