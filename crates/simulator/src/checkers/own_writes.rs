//! A client never reads data that is older than its own acknowledged write, flushed or not.
//!
//! The history checker allows a rollback after a power loss, a salvage or a lossy recovery. Only a new
//! client may see it: the export of one that survives must fail. No client may see a torn block.

use std::collections::BTreeMap;
use std::ops::Range;

use pipevol_checker::{OperationId, Request, SECTOR_SIZE, Value};
use pipevol_protocol::{ExportId, OperationResult, Output, View, VolumeId, VolumeSpec};

use super::observations::BLOCK_BYTES;
use super::{CheckResult, CheckerKind, Invocation};
use crate::message::NodeId;

#[derive(Clone, Copy, PartialEq, Eq)]
enum ClientLifetime {
    /// It ends with its export, or with a power loss of the controller's host.
    Local { export: ExportId, node: NodeId, boot_count: u64 },
    /// It follows each forced attach and each migration, and ends with a detach. Between migrations it is
    /// local, so a forced attach ends it too. So does a power loss of its host, which increments `boot_count`.
    Remote { first_export: ExportId, boot_count: u64 },
}

struct MutationRecord {
    client: ClientLifetime,
    bytes: Range<u64>,
    value: Value,
    /// The last operation that was invoked before the acknowledgement.
    acknowledged_after: Option<OperationId>,
}

impl MutationRecord {
    fn precedes(&self, operation: OperationId) -> bool {
        self.acknowledged_after.is_some_and(|id| id < operation)
    }
}

#[derive(Default)]
pub(crate) struct OwnWritesChecker {
    /// For each export of a head: the first export since the last detach, if its client is remote.
    exports: BTreeMap<(NodeId, VolumeId, ExportId), Option<ExportId>>,
    boot_counts: BTreeMap<NodeId, u64>,
    /// The first export of each client that has migrated to this node, and runs there.
    migrated_clients: BTreeMap<(NodeId, VolumeId), ExportId>,
    migrated_boot_counts: BTreeMap<(VolumeId, ExportId), u64>,
    /// For each local export from a migration on, the first export of its client.
    first_exports: BTreeMap<(VolumeId, ExportId), ExportId>,
    mutations: BTreeMap<VolumeId, BTreeMap<OperationId, MutationRecord>>,
    readers: BTreeMap<OperationId, ClientLifetime>,
    last_operation: OperationId,
}

impl OwnWritesChecker {
    pub fn record_power_loss(&mut self, node: NodeId) {
        *self.boot_counts.entry(node).or_default() += 1;
        for ((_, volume), first_export) in
            self.migrated_clients.extract_if(.., |key, _| key.0 == node)
        {
            *self.migrated_boot_counts.entry((volume, first_export)).or_default() += 1;
        }
    }

    pub(super) fn record_spec(&mut self, node: NodeId, spec: &VolumeSpec) {
        self.migrated_clients.remove(&(node, spec.id));
        if let Some(export) = spec.head_export {
            let first_export = spec.replaced_export.unwrap_or(export);
            // A client that may migrate can outlive its first host.
            let is_remote = !spec.has_local_client || spec.migrated_export >= Some(first_export);
            let first_export = match spec.migrated_export {
                Some(source) if is_remote && spec.has_local_client => {
                    self.trace_migrated_client(spec.id, [first_export, source, export])
                }
                _ => first_export,
            };
            self.exports.insert((node, spec.id, export), is_remote.then_some(first_export));
            if is_remote
                && spec.has_local_client
                && !spec.is_migrating
                && spec.migrated_export < Some(export)
            {
                self.migrated_clients.insert((node, spec.id), first_export);
            }
        }
    }

    /// Returns the first export of the client of `export`. The one that follows `source` is the migration's
    /// destination, and any later one is from a forced attach.
    fn trace_migrated_client(
        &mut self,
        volume: VolumeId,
        [first_export, source, export]: [ExportId; 3],
    ) -> ExportId {
        let migrated = *self.first_exports.entry((volume, source)).or_insert(first_export);
        let mut later = self.first_exports.range((volume, source.successor())..);
        let is_forced = later.next().is_some_and(|(key, _)| *key < (volume, export));
        *self.first_exports.entry((volume, export)).or_insert(if is_forced {
            export
        } else {
            migrated
        })
    }

    pub(super) fn record_invocation(&mut self, node: NodeId, invocation: &Invocation) {
        let Invocation { id, volume, view, export, request, .. } = *invocation;
        self.last_operation = id;
        if view != View::Head {
            return;
        }
        let boot_count = self.boot_counts.get(&node).copied().unwrap_or_default();
        let client = match self.exports[&(node, volume, export)] {
            Some(first_export) => {
                let boot_count = self.migrated_boot_counts.get(&(volume, first_export));
                ClientLifetime::Remote {
                    first_export,
                    boot_count: boot_count.copied().unwrap_or_default(),
                }
            }
            None => ClientLifetime::Local { export, node, boot_count },
        };
        let value = match request {
            Request::Write { .. } => Value::Write(id),
            Request::Zero { .. } => Value::Zero,
            Request::Read { .. } => {
                self.readers.insert(id, client);
                return;
            }
            Request::Flush | Request::BlockStatus { .. } => return,
        };
        let bytes = request.get_byte_range();
        let record = MutationRecord { client, bytes, value, acknowledged_after: None };
        self.mutations.entry(volume).or_default().insert(id, record);
    }

    /// Without `checks_read`, only an acknowledgement is recorded.
    pub(super) fn check_reply(
        &mut self,
        invocation: &Invocation,
        result: &OperationResult,
        checks_read: bool,
    ) -> CheckResult {
        let mutations = self.mutations.entry(invocation.volume).or_default();
        if let (Some(mutation), Ok(_)) = (mutations.get_mut(&invocation.id), result) {
            mutation.acknowledged_after = Some(self.last_operation);
        }
        match (self.readers.remove(&invocation.id), result) {
            (Some(client), Ok(Output::Data(buffers))) if checks_read => {
                check_read(mutations, client, invocation, &buffers.concat())
            }
            _ => Ok(()),
        }
    }
}

fn check_read(
    mutations: &BTreeMap<OperationId, MutationRecord>,
    client: ClientLifetime,
    read: &Invocation,
    data: &[u8],
) -> CheckResult {
    let bytes = read.request.get_byte_range();
    let overlapping = Vec::from_iter(mutations.iter().rev().filter(|(_, mutation)| {
        mutation.bytes.start < bytes.end && bytes.start < mutation.bytes.end
    }));
    let sectors =
        Vec::from_iter(bytes.step_by(SECTOR_SIZE as usize).zip(Value::decode_sectors(data)));
    for block in sectors.chunk_by(|first, second| first.0 / BLOCK_BYTES == second.0 / BLOCK_BYTES) {
        check_whole_block(&overlapping, read, block)?;
    }
    for (offset, value) in sectors {
        let mut versions =
            overlapping.iter().filter(|(_, mutation)| mutation.bytes.contains(&offset));
        let own_mutation =
            versions.find(|(_, mutation)| mutation.client == client && mutation.precedes(read.id));
        if let Some((id, _)) = own_mutation
            && !may_follow(&overlapping, offset, value, **id)
        {
            return CheckerKind::Revocation.report_violation(format!(
                "{read:?} returned {value} at offset {offset}, which is older than mutation {id} \
                 of the same client, so its export must fail"
            ));
        }
    }
    Ok(())
}

/// No loss keeps a write in some of its sectors of a block, and undoes it in others.
fn check_whole_block(
    mutations: &[(&OperationId, &MutationRecord)],
    read: &Invocation,
    sectors: &[(u64, Value)],
) -> CheckResult {
    for run in sectors.chunk_by(|first, second| first.1 == second.1) {
        let write = mutations.iter().find(|(id, _)| run[0].1 == Value::Write(**id));
        let Some((id, write)) = write else { continue };
        let mut covered = sectors.iter().filter(|(offset, _)| write.bytes.contains(offset));
        if let Some((offset, value)) =
            covered.find(|(offset, value)| !may_follow(mutations, *offset, *value, **id))
        {
            return CheckerKind::History.report_violation(format!(
                "{read:?} returned a torn block: {value} at offset {offset}, beside the data of the later write {id}"
            ));
        }
    }
    Ok(())
}

/// Whether the sector at `offset` may hold `value` once the mutation `id` has taken effect.
fn may_follow(
    mutations: &[(&OperationId, &MutationRecord)],
    offset: u64,
    value: Value,
    id: OperationId,
) -> bool {
    mutations.iter().any(|(_, mutation)| {
        mutation.value == value && mutation.bytes.contains(&offset) && !mutation.precedes(id)
    })
}
