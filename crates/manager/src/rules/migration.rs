//! Converts the records of release 0.1.0, in a store or in a backup. Each volume and node is converted
//! in one transaction, so an interrupted migration continues in the next term.

use std::borrow::Cow;

use serde_json::Value;

use super::records::{
    DecodeError, MembershipRecord, NodeRecord, Records, RecoveryRecord, RevocationRecord,
    SnapshotListRecord, VolumeRecord, decode_value,
};
use super::write_queue::WriteQueue;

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
    let record: VolumeRecord = decode_value(records, key)?;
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
