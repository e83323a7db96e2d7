//! Converts the records of releases 0.1.0 and 0.2.0, in a store or in a backup. Each volume and node is
//! converted in one transaction, so an interrupted migration continues in the next term.

use std::borrow::Cow;

use pipevol_protocol::View;
use serde_json::Value;

use super::records::{
    DecodeError, MembershipRecord, NodeRecord, Records, RecoveryRecord, RevocationRecord,
    SnapshotListRecord, VolumeRecord, decode_value,
};
use super::write_queue::WriteQueue;

/// Every volume record has it since release 0.3.0.
const CREATION_ORDER_FIELD: &str = "\"creation_order\":";

impl VolumeRecord {
    /// Before release 0.3.0, a writable export with TLS served several connections although nobody had
    /// asked for that. `json` is the stored record. Returns whether the record has changed.
    pub fn limit_old_tls_export(&mut self, json: &str) -> bool {
        let mut specs = self.exports.iter_mut().map(|export| &mut export.spec);
        specs
            .find(|spec| {
                spec.requires_tls && spec.view == View::Head && !json.contains(CREATION_ORDER_FIELD)
            })
            .is_some_and(|spec| !std::mem::replace(&mut spec.is_single_connection, true))
    }
}

/// Returns the converted records, and queues the writes that store them. `writes` must be empty.
pub(super) fn migrate_records<'a>(
    records: &'a Records,
    writes: &mut WriteQueue,
) -> Result<Cow<'a, Records>, DecodeError> {
    for key in iter_keys_with_field(records, "nodes/", "min_serial") {
        writes.start_group();
        writes.put_record(&decode_value::<NodeRecord>(records, key)?);
        let revocation: RevocationRecord = decode_value(records, key)?;
        if revocation.min_serial > 0 {
            writes.put_record(&revocation);
        }
    }
    for key in iter_keys_with_field(records, "volumes/", "membership") {
        migrate_volume(records, key, writes)?;
    }
    let is_from_second_release = |(key, json): &(&String, &String)| {
        key.starts_with("volumes/")
            && !json.contains(CREATION_ORDER_FIELD)
            && !json.contains("\"membership\":")
    };
    for (key, json) in records.iter().filter(is_from_second_release) {
        let mut record: VolumeRecord = decode_value(records, key)?;
        if record.limit_old_tls_export(json) {
            writes.start_group();
            writes.put_record(&record);
        }
    }
    let mut records = Cow::Borrowed(records);
    if writes.get_write_count() > 0 {
        writes.clone().apply_to(records.to_mut());
    }
    Ok(records)
}

fn migrate_volume(
    records: &Records,
    key: &str,

    writes: &mut WriteQueue,
) -> Result<(), DecodeError> {
    let mut record: VolumeRecord = decode_value(records, key)?;
    record.limit_old_tls_export(&records[key]);
    writes.start_group();
    writes.put_record(&decode_value::<MembershipRecord>(records, key)?);
    writes.put_record(&decode_value::<SnapshotListRecord>(records, key)?);
    if decode_value::<Value>(records, key)?["membership"]["is_restored"] == true {
        writes.put_record(&RecoveryRecord::for_restored_volume(record.id));
    }
    writes.put_record(&record);
    Ok(())
}

/// A quote within a JSON string is escaped, so only a field matches.
fn iter_keys_with_field<'a>(
    records: &'a Records,
    prefix: &str,
    field: &str,
) -> impl Iterator<Item = &'a str> {
    let pattern = format!("\"{field}\":");
    let keys = records.range(prefix.to_owned()..).map(|(key, _)| key.as_str());
    keys.take_while(move |key| key.starts_with(prefix))
        .filter(move |key| records[*key].contains(&pattern))
}
