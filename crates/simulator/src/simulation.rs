//! A cluster with its clients and administrators, and the steps that scenarios are built from.

use std::time::Duration;

use pipevol_api::{ApiError, AttachRequest, UpdateVolumeRequest};
use pipevol_checker::Request;
use pipevol_manager::rules::{SnapshotAction, VolumeAction};
use pipevol_protocol::{OperationResult, View, VolumeId};
use pipevol_replication::STRIPE_BYTES;
use rand::SeedableRng;

use crate::admin_client::{AdminClient, AdminRequest, AdminResult, Inventory};
use crate::checkers::identity::Comparison;
use crate::checkers::{CheckResult, completion, progress};
use crate::cluster::{ClientInfo, Cluster, ClusterConfig};
use crate::environment::Time;
use crate::random::Random;
use crate::workload::{Workload, WorkloadConfig};

const MIN_POLL_INTERVAL: Duration = Duration::from_micros(20);
/// More events than this in one virtual second without a client reply are a busy loop.
const MAX_STEPS_WITHOUT_REPLY: u64 = 500_000;
const MAX_VERIFY_COUNT: usize = 8;
/// The repair that a verification starts must end within this time.
const REPAIR_DURATION: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
pub struct VolumeConfig {
    /// At least two stripes, and one for each shard.
    pub size_bytes: u64,
    pub shard_count: u16,
    pub replica_count: u8,
    pub min_replica_count: u8,
    pub io_timeout: Duration,
    /// At most one volume of a run, and its clones.
    pub is_encrypted: bool,
}

impl Default for VolumeConfig {
    fn default() -> Self {
        let io_timeout = Duration::from_secs(30);
        Self {
            is_encrypted: false,
            size_bytes: 4 * STRIPE_BYTES,
            shard_count: 2,
            replica_count: 3,
            min_replica_count: 1,
            io_timeout,
        }
    }
}

pub struct Simulation {
    pub cluster: Cluster,
    pub workload: Workload,
    pub(crate) administrator: AdminClient,
    /// Forces takeovers and salvages, which must not wait for the administrator's requests.
    pub(crate) operator: AdminClient,
    pub(crate) inventory: Inventory,
    /// Whether the operator salvages a volume that no member has every flushed write of.
    pub(crate) may_salvage: bool,
    /// Whether a wait was aborted because the faults have left no copy of some volume.
    pub(crate) has_aborted_wait: bool,
    /// The virtual second and the client change count, and the step count when either last changed.
    last_activity: ((u64, u64), u64),
}

impl Simulation {
    pub fn start(config: ClusterConfig, workload: WorkloadConfig) -> Self {
        Self {
            workload: Workload::new(workload, Random::seed_from_u64(!config.seed)),
            cluster: Cluster::start(config),
            administrator: AdminClient::default(),
            operator: AdminClient::default(),
            inventory: Inventory::new(),
            may_salvage: false,
            has_aborted_wait: false,
            last_activity: Default::default(),
        }
    }

    pub fn list_volumes(&self) -> Vec<VolumeId> {
        self.inventory.keys().copied().collect()
    }

    /// Creates and attaches a volume.
    pub fn create_volume(&mut self, volume: VolumeId, config: VolumeConfig) -> CheckResult {
        if config.is_encrypted {
            let key = crate::cluster::create_master_keys().generate_key(volume);
            self.cluster.get_checkers().data_key = Some(key);
        }
        self.retry_admin_request(AdminRequest::CreateVolume(volume, config))?;
        self.cluster
            .get_checkers()
            .observations
            .set_min_replica_count(volume, config.min_replica_count);
        if config.min_replica_count > 1 {
            let min_replica_count = Some(config.min_replica_count);
            let update = UpdateVolumeRequest { min_replica_count, ..Default::default() };
            self.retry_admin_request(AdminRequest::Volume(volume, VolumeAction::Update(update)))?;
        }
        self.retry_admin_request(AdminRequest::for_attach(volume, None))
    }

    pub fn run_for(&mut self, duration: Duration) -> CheckResult {
        let deadline = self.cluster.get_time() + duration;
        while self.cluster.get_time() < deadline {
            self.run_step(deadline)?;
        }
        Ok(())
    }

    /// Reports a progress violation unless `condition` holds within `timeout`.
    pub fn wait_until(
        &mut self,
        timeout: Duration,
        description: &str,
        condition: impl FnMut(&mut Self) -> bool,
    ) -> CheckResult {
        if self.run_until(timeout, condition)? {
            Ok(())
        } else {
            progress::report_stall(self, description)
        }
    }

    /// Waits until the workload has submitted all of its requests and received the replies.
    pub fn wait_for_replies(&mut self) -> CheckResult {
        let result = progress::wait_with_salvage(self, "replies", |simulation| {
            simulation.workload.remaining_count == 0
                && simulation.cluster.count_outstanding_requests() == 0
        });
        result.map_err(|violation| completion::explain_stall(&self.cluster, violation))
    }

    /// A connection to the controller that the metadata store names.
    pub fn find_client(&self, volume: VolumeId, view: View) -> Option<ClientInfo> {
        let owner = self.cluster.get_membership(volume).owner;
        self.cluster.iter_clients().find(|client| (client.owner, client.view) == (owner, view))
    }

    /// Submits `requests` together. A request whose connection closes has no result.
    pub fn execute_requests(
        &mut self,
        volume: VolumeId,
        view: View,
        requests: &[Request],
    ) -> CheckResult<Vec<OperationResult>> {
        progress::wait_with_salvage(self, "an export", |simulation| {
            simulation.find_client(volume, view).is_some()
        })?;
        let client = self.find_client(volume, view).expect("the export is open");
        let first_index = self.cluster.list_completions().len();
        let ids = Vec::from_iter(
            requests.iter().map(|request| self.cluster.submit_request(&client, *request)),
        );
        progress::wait_with_salvage(self, "replies", |simulation| {
            simulation
                .cluster
                .iter_clients()
                .all(|other| other.id != client.id || other.outstanding_count == 0)
        })?;
        let completions = &self.cluster.list_completions()[first_index..];
        let find_result =
            |id| Some(completions.iter().find(|completion| completion.id == id)?.result.clone());
        Ok(ids.into_iter().filter_map(find_result).collect())
    }

    /// Reads every block that the workload uses.
    pub fn read_regions(
        &mut self,
        volume: VolumeId,
        view: View,
    ) -> CheckResult<Vec<OperationResult>> {
        self.execute_requests(volume, view, &[])?;
        let size_bytes =
            self.find_client(volume, view).map_or(STRIPE_BYTES, |client| client.size_bytes);
        let regions = self.workload.iter_regions(size_bytes);
        let reads = regions.map(|region| Request::Read {
            offset: region.start,
            length: region.end - region.start,
        });
        self.execute_requests(volume, view, &reads.collect::<Vec<_>>())
    }

    pub fn is_administrator_idle(&self) -> bool {
        self.administrator.is_idle()
    }

    /// Does not wait for the result.
    pub fn start_admin_request(&mut self, request: AdminRequest) {
        self.administrator.queue_request(request);
    }

    /// Does not wait for the result, or for the administrator's unfinished requests.
    pub fn start_salvage(&mut self, volume: VolumeId) {
        self.operator.queue_request(AdminRequest::Volume(volume, VolumeAction::Salvage));
    }

    pub fn execute_admin_request(&mut self, request: AdminRequest) -> CheckResult<AdminResult> {
        self.start_admin_request(request);
        progress::wait_with_salvage(self, "a command", |simulation| {
            simulation.administrator.is_idle()
        })?;
        Ok(self.administrator.last_result.take().expect("a finished request has a result"))
    }

    /// Ends the faults, and checks that the cluster recovers. Then reads every view of every volume,
    /// and compares the replicas.
    pub fn check_recovery(&mut self) -> CheckResult {
        self.cluster.remove_all_faults();
        let faults_ended_at = self.cluster.get_time();
        self.workload.remaining_count = 0;
        self.wait_for_replies()?;
        if self.may_salvage && self.cluster.get_checkers().metadata.was_replaced {
            progress::wait_for_recovered_metadata(self)?;
        }
        progress::wait_until_healthy(self)?;
        progress::check_stable_members(self, faults_ended_at)?;
        for (volume, snapshots) in self.inventory.clone() {
            self.restore_export(volume)?;
            self.read_regions(volume, View::Head)?;
            for (name, id) in snapshots {
                let attach = SnapshotAction::Attach(AttachRequest::default());
                self.retry_admin_request(AdminRequest::Snapshot(volume, name, attach))?;
                self.read_regions(volume, View::Snapshot(id))?;
            }
            self.verify_until_repaired(volume)?;
            progress::check_serves_requests(self, volume)?;
            if self.cluster.get_checkers().losses.get_allowances(volume).unreadable_blocks {
                progress::wait_until_healthy(self)?;
                self.cluster.compare_members(volume, Comparison::UndamagedDisks)?;
                // Those writes can extend a truncated segment, which restores a block of zeros.
                self.verify_until_repaired(volume)?;
            }
            progress::wait_until_healthy(self)?;
            self.cluster.check_identical_replicas(volume)?;
        }
        completion::check_all_answered(self.cluster.get_checkers())?;
        for volume in progress::wait_for_healthy_bases(self)? {
            self.verify_until_repaired(volume)?;
        }
        Ok(())
    }

    /// Attaches `volume`, after a detach if the manager refuses that for a revoked export.
    pub fn restore_export(&mut self, volume: VolumeId) -> CheckResult {
        let attach = AdminRequest::for_attach(volume, None);
        let is_revoked = |error: &ApiError| error.message.contains("fails every request");
        if self.retry_until_final_result(attach.clone(), is_revoked)?.is_ok() {
            return Ok(());
        }
        loop {
            self.retry_admin_request(AdminRequest::Volume(volume, VolumeAction::Detach))?;
            let salvage_count = self.cluster.get_membership(volume).salvage_count;
            let Err(error) = self.retry_until_final_result(attach.clone(), is_revoked)? else {
                return Ok(());
            };
            // Only a salvage during the attach may fail the new export.
            if self.cluster.get_membership(volume).salvage_count == salvage_count {
                return progress::report_stall(self, &format!("{attach:?} ({error})"));
            }
        }
    }

    /// Returns whether `condition` held within `timeout`. It is polled less often as time passes.
    pub(crate) fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> CheckResult<bool> {
        let started_at = self.cluster.get_time();
        while !condition(self) {
            let elapsed = self.cluster.get_time() - started_at;
            if elapsed >= timeout {
                return Ok(false);
            }
            self.run_for((elapsed / 4).max(MIN_POLL_INTERVAL).min(timeout - elapsed))?;
        }
        Ok(true)
    }

    pub(crate) fn run_step(&mut self, deadline: Time) -> CheckResult {
        self.administrator.handle_timeout(&mut self.cluster, &mut self.inventory)?;
        self.operator.handle_timeout(&mut self.cluster, &mut self.inventory)?;
        self.workload.submit_requests(&mut self.cluster);
        self.cluster.run_step(
            deadline.min(self.administrator.poll_timeout()).min(self.operator.poll_timeout()),
        )?;

        let activity = (self.cluster.get_time().as_secs(), self.cluster.get_client_change_count());
        let step_count = self.cluster.get_step_count();
        if activity != self.last_activity.0 {
            self.last_activity = (activity, step_count);
        } else if step_count - self.last_activity.1 > MAX_STEPS_WITHOUT_REPLY {
            return progress::report_stall(self, "the end of a busy loop");
        }
        Ok(())
    }

    /// The manager may refuse `request` while its reports are out of date.
    pub(crate) fn retry_admin_request(&mut self, request: AdminRequest) -> CheckResult {
        self.retry_until_final_result(request, |_| false).map(drop)
    }

    fn retry_until_final_result(
        &mut self,
        request: AdminRequest,
        is_final: fn(&ApiError) -> bool,
    ) -> CheckResult<Result<(), ApiError>> {
        let mut retry_count = 0;
        while let Err(error) = self.execute_admin_request(request.clone())? {
            if is_final(&error) {
                return Ok(Err(error));
            }
            retry_count += 1;
            if retry_count > 10 {
                return progress::report_stall(self, &format!("{request:?} ({error})"));
            }
            self.run_for(Duration::from_millis(500))?;
            progress::wait_until_healthy(self)?;
        }
        Ok(Ok(()))
    }

    /// A verification that finds damage starts its repair.
    fn verify_until_repaired(&mut self, volume: VolumeId) -> CheckResult {
        for _ in 0..MAX_VERIFY_COUNT {
            let old_sizes = self.cluster.list_damaged_segment_sizes(volume);
            let result = self.execute_admin_request(AdminRequest::Verify(volume))?;
            progress::wait_until_healthy(self)?;
            let allowances = self.cluster.get_checkers().losses.get_allowances(volume);
            if let Ok(Some(report)) = result
                && report.replica_count == self.cluster.get_membership(volume).healthy_set.len()
                && (report.mismatch_count == 0 || allowances.unreadable_blocks)
            {
                if report.mismatch_count == 0 {
                    return Ok(());
                }
                self.run_for(REPAIR_DURATION)?;
                // A writeback that extends a truncated segment can restore a block after its verification.
                let sizes = self.cluster.list_damaged_segment_sizes(volume);
                if sizes.iter().all(|(file, size)| Some(size) <= old_sizes.get(file)) {
                    return Ok(());
                }
            }
            self.run_for(Duration::from_secs(2))?;
            progress::wait_until_healthy(self)?;
        }
        progress::report_stall(self, "a verification without mismatches")
    }
}
