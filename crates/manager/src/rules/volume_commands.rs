//! Creates, changes and deletes volumes.

use std::ops::RangeInclusive;
use std::time::Instant;

use pipevol_api::{
    ApiError, CreateVolumeRequest, DEFAULT_IO_TIMEOUT_MS, DEFAULT_REPLICA_COUNT, ErrorCode,
    UpdateVolumeRequest, validate_name,
};
use pipevol_protocol::{
    BLOCK_SIZE, DiskId, MAX_REPLICA_COUNT, MAX_SHARD_COUNT, MAX_VOLUME_BYTES, Membership, View,
    VolumeId,
};

use super::records::{CreationOrder, DeletionCause, ReplicaRecord, VolumeRecord};
use super::{Manager, Outcome, VolumeAction};

const IO_TIMEOUT_RANGE_MS: RangeInclusive<u64> = 100..=86_400_000;

impl Manager {
    pub(super) fn create_volume(
        &mut self,
        now: Instant,
        id: VolumeId,
        request: &CreateVolumeRequest,
    ) -> Result<(), ApiError> {
        self.validate_new_volume(now, id, &request.name)?;
        validate_settings(Some(request.size_bytes), request.replica_count, request.io_timeout_ms)?;
        validate_range("shard count", request.shard_count, 1..=MAX_SHARD_COUNT.into())?;
        let replica_count = request.replica_count.unwrap_or(DEFAULT_REPLICA_COUNT);
        let min_replica_count = request.min_replica_count.unwrap_or(1);
        validate_min_replica_count(min_replica_count, replica_count)?;
        let mut record = VolumeRecord {
            id,
            creation_order: self.get_creation_order(),
            name: request.name.clone(),
            size_bytes: round_size(request.size_bytes),
            replica_count,
            min_replica_count,
            io_timeout_ms: request.io_timeout_ms.unwrap_or(DEFAULT_IO_TIMEOUT_MS),
            failure_domain: request.failure_domain.unwrap_or_default(),
            controller: self.placement.choose_controller()?,
            ..VolumeRecord::default()
        };
        let choose_shard_count = |disks: &[DiskId]| {
            request
                .shard_count
                .unwrap_or_else(|| self.choose_shard_count(&record.controller, disks))
        };
        // Placement needs an upper bound, which the chosen disks can lower.
        record.shard_count = choose_shard_count(&[]);
        let disks = self.choose_disks(&record, &[], record.replica_count)?;
        record.shard_count = choose_shard_count(&disks);
        record.replicas = disks.iter().copied().map(ReplicaRecord::new).collect();
        record.membership = Membership::for_new_volume(disks);
        self.write_queue.put_volume(&record);
        self.insert_volume(now, record);
        Ok(())
    }

    pub(super) fn validate_new_volume(
        &self,
        now: Instant,
        id: VolumeId,
        name: &str,
    ) -> Result<(), ApiError> {
        validate_name("volume", name)?;
        if self.volume_ids.contains_key(name) || self.volumes.contains_key(&id) {
            return Err(ErrorCode::AlreadyExists
                .with_message(format!("volume {name} already exists; choose another name")));
        }
        self.require_known_names(now, name)
    }

    pub(super) fn get_creation_order(&self) -> CreationOrder {
        CreationOrder { term: self.options.term, write_count: self.get_write_count() }
    }

    /// Waits for the first takeover. If that does not end, the volume's `reason` says why.
    pub(super) fn get_creation_outcome(
        &self,
        now: Instant,
        name: &str,
    ) -> Result<Outcome, ApiError> {
        let volume = self.find_volume(name)?;
        match self.require_available(now, volume) {
            Err(error)
                if error.code == ErrorCode::Pending || volume.record.clone_source.is_some() =>
            {
                Err(ErrorCode::Pending.with_message(error.message))
            }
            _ => Ok(Outcome::Volume(self.describe_volume(volume).into())),
        }
    }

    pub(super) fn execute_volume_action(
        &mut self,
        now: Instant,
        id: VolumeId,
        action: &VolumeAction,
    ) -> Result<(), ApiError> {
        let volume = &self.volumes[&id];
        if volume.record.clone_source.is_some() && !matches!(action, VolumeAction::Delete) {
            self.require_available(now, volume)?;
        }
        match action {
            VolumeAction::Update(request) => self.change_settings(now, id, request)?,
            VolumeAction::Attach(request) => self.attach_view(now, id, View::Head, request)?,
            VolumeAction::Detach => self.detach_view(id, View::Head),
            VolumeAction::Salvage => self.salvage_volume(now, id)?,
            VolumeAction::AcceptLoss(request) => self.accept_loss(id, request.block_count)?,
            VolumeAction::Delete => self.delete_volume(now, id)?,
        }
        Ok(())
    }

    pub(super) fn get_volume_outcome(
        &self,
        now: Instant,
        name: &str,
        action: &VolumeAction,
    ) -> Result<Outcome, ApiError> {
        let find_updated_volume = || {
            let volume = self.find_volume(name)?;
            self.require_enforced(now, volume)?;
            Ok(volume)
        };
        Ok(match action {
            VolumeAction::Update(request) => {
                let volume = find_updated_volume()?;
                if request.size_bytes.is_some() {
                    self.require_stored_size(volume)?;
                }
                Outcome::Volume(self.describe_volume(volume).into())
            }
            VolumeAction::Attach(_) => {
                self.get_attach_outcome(now, self.find_volume(name)?, View::Head)?
            }
            VolumeAction::Detach => find_updated_volume().map(|_| Outcome::Done)?,
            VolumeAction::Salvage => {
                let volume = self.find_volume(name)?;
                self.require_available(now, volume).map_err(|error| match volume.salvage_count {
                    0 => error,
                    _ => error.code.with_message(format!(
                        "{error}. The salvage continues until the volume serves or the leading manager changes"
                    )),
                })?;
                Outcome::Volume(self.describe_volume(volume).into())
            }
            VolumeAction::AcceptLoss(_) | VolumeAction::Delete => Outcome::Done,
        })
    }

    fn change_settings(
        &mut self,
        now: Instant,
        id: VolumeId,
        request: &UpdateVolumeRequest,
    ) -> Result<(), ApiError> {
        validate_settings(request.size_bytes, request.replica_count, request.io_timeout_ms)?;
        let record = &self.volumes[&id].record;
        let size_bytes = request.size_bytes.map_or(record.size_bytes, round_size);
        if size_bytes < record.size_bytes {
            return Err(ErrorCode::InvalidArgument.with_message(format!(
                "cannot shrink volume {} from {} to {size_bytes} bytes; create a smaller volume \
                 and copy the data",
                record.name, record.size_bytes
            )));
        }
        let replica_count = request.replica_count.unwrap_or(record.replica_count);
        let min_replica_count = request.min_replica_count.unwrap_or(record.min_replica_count);
        validate_min_replica_count(min_replica_count, replica_count)?;
        self.require_resize_capacity(record, size_bytes - record.size_bytes)?;
        if replica_count > record.replica_count {
            let proposed = VolumeRecord { replica_count, ..record.clone() };
            self.choose_disks(&proposed, &self.select_retained_disks(&proposed), replica_count)?;
        }
        self.reconfigure_volume(now, id, |record| {
            (record.size_bytes, record.replica_count) = (size_bytes, replica_count);
            record.min_replica_count = min_replica_count;
            record.io_timeout_ms = request.io_timeout_ms.unwrap_or(record.io_timeout_ms);
            update_limit(&mut record.limits.max_iops, request.max_iops);
            update_limit(&mut record.limits.max_bandwidth_bytes, request.max_bandwidth_bytes);
            update_limit(&mut record.limits.max_inflight, request.max_inflight);
        });
        self.repair_volume(now, id);
        Ok(())
    }

    fn delete_volume(&mut self, now: Instant, id: VolumeId) -> Result<(), ApiError> {
        let record = &self.volumes[&id].record;
        let name = &record.name;
        // A volume in recovery mode cannot be detached, since its stores may have a newer record.
        if !self.recovery.is_recovering(id) {
            if let Some(export) = record.exports.first() {
                return Err(export.create_attached_error(&format!("delete volume {name}")));
            }
            self.require_closed_exports(now, &self.volumes[&id], None)?;
        }
        if let Some(clone) = record.iter_pending_clones().find_map(|id| self.volumes.get(&id)) {
            return Err(ErrorCode::FailedPrecondition.with_message(format!(
                "volume {name} is being cloned to {}; wait for the clone, or delete it first",
                clone.record.name
            )));
        }
        // An unfinished clone may have stores on any disk of its source.
        let disks: Vec<DiskId> =
            self.volumes[&record.clone_source.unwrap_or(id)].record.iter_disks().collect();
        let cause = DeletionCause::DeletedVolume(record.membership.get_stamp());
        record.clone_source.into_iter().for_each(|source| self.notify_controller(source));
        self.record_former_volume(id);
        self.remove_volume(id);
        self.cancel_recovery(now, id);
        disks.into_iter().for_each(|disk| self.create_tombstone(now, disk, id, cause));
        Ok(())
    }
}

fn round_size(size_bytes: u64) -> u64 {
    size_bytes.next_multiple_of(BLOCK_SIZE as u64)
}

fn update_limit<T: Copy + Into<u64>>(limit: &mut Option<T>, requested: Option<T>) {
    *limit = requested.or(*limit).filter(|value| (*value).into() != 0);
}

fn validate_settings(
    size_bytes: Option<u64>,
    replica_count: Option<u8>,
    io_timeout_ms: Option<u64>,
) -> Result<(), ApiError> {
    validate_range("size in bytes", size_bytes, 1..=MAX_VOLUME_BYTES)?;
    validate_range("replica count", replica_count, 1..=MAX_REPLICA_COUNT.into())?;
    validate_range("I/O timeout in milliseconds", io_timeout_ms, IO_TIMEOUT_RANGE_MS)
}

fn validate_min_replica_count(min_replica_count: u8, replica_count: u8) -> Result<(), ApiError> {
    let parameter = "minimum replica count (--min-replicas), which the replica count limits,";
    validate_range(parameter, Some(min_replica_count), 1..=replica_count.into())
}

fn validate_range(
    parameter: &str,
    value: Option<impl Into<u64>>,
    range: RangeInclusive<u64>,
) -> Result<(), ApiError> {
    match value.map(Into::into) {
        Some(value) if !range.contains(&value) => {
            Err(ErrorCode::InvalidArgument.with_message(format!(
                "the {parameter} must be from {} to {}, not {value}",
                range.start(),
                range.end()
            )))
        }
        _ => Ok(()),
    }
}
