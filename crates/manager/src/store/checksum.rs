//! Each stored record is a JSON object whose first field is a checksum of its key and its other fields.

use pipevol_protocol::Checksum;

use crate::rules::{DecodeError, Records};

/// The first metadata format in which every record has a checksum.
const CHECKSUM_FORMAT_VERSION: u32 = 3;
const FIELD_PREFIX: &str = r#"{"checksum":""#;

pub(crate) fn has_checksum(value: &str) -> bool {
    value.starts_with(FIELD_PREFIX)
}

/// Replaces the checksum that `value` has, if any. `value` is a JSON object with another field.
pub fn add_checksum(key: &str, value: &str) -> String {
    let fields = match value.strip_prefix(FIELD_PREFIX).and_then(|rest| rest.split_once("\",")) {
        Some((_, fields)) => fields,
        None => value.strip_prefix('{').unwrap_or(value),
    };
    let Checksum(checksum) = Checksum::compute(format!("{key}\0{fields}").as_bytes());
    format!("{FIELD_PREFIX}{checksum:016x}\",{fields}")
}

pub(crate) fn verify_record(
    key: &str,
    value: &str,
    format_version: u32,
) -> Result<(), DecodeError> {
    let is_exempt = format_version < CHECKSUM_FORMAT_VERSION && !has_checksum(value);
    if is_exempt || add_checksum(key, value) == value {
        return Ok(());
    }
    Err(DecodeError { key: key.into(), reason: "it fails its checksum".into() })
}

pub(crate) fn verify_records(records: &Records, format_version: u32) -> Result<(), DecodeError> {
    records.iter().try_for_each(|(key, value)| verify_record(key, value, format_version))
}
