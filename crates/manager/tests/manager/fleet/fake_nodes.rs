//! What the simulated controller and replica nodes do.

use pipevol_protocol::{FeatureLevel, Writer};

use super::*;

const REBUILD_STEP_COUNT: u64 = 6;

impl Fleet {
    pub fn activate_controllers(&mut self) {
        let controllers =
            self.nodes.iter().filter(|(_, node)| !node.assignments.volumes.is_empty());
        if self.step_count > 0 {
            self.active_controllers.extend(controllers.map(|(name, _)| name.clone()));
        }
    }

    pub(super) fn send_heartbeats(&mut self) {
        let is_due = self.step_count.is_multiple_of(STEPS_PER_HEARTBEAT);
        let mut registered_names = Vec::new();
        for node in
            self.nodes.values_mut().filter(|node| node.is_running && (is_due || node.has_changed))
        {
            let report = node.has_changed.then(|| {
                let keys = node
                    .report
                    .disks
                    .iter()
                    .flat_map(|disk| disk.volumes.iter().map(|id| (disk.id, *id)));
                let stores =
                    keys.filter(|_| self.has_record_copies).map(|key @ (disk, id)| Evidence {
                        observed_stamp: self.fences.get(&disk).copied().map(RecordStamp::from),
                        fenced_store_count: self.fences.contains_key(&disk).into(),
                        ..Evidence::from_copy(
                            id,
                            Some(disk),
                            EvidenceKind::Store,
                            self.record_copies.get(&key).cloned(),
                        )
                    });
                NodeReport { stores: stores.collect(), ..node.report.clone() }
            });
            let heartbeat = Heartbeat {
                incarnation: node.registration.incarnation,
                sequence: self.step_count,
                ..report.map_or_else(Heartbeat::default, |report| {
                    node.encoder.encode_report(report, &node.assignments)
                })
            };
            node.has_changed =
                self.manager.handle_heartbeat(self.now, &node.identity, heartbeat).is_err();
            if node.has_changed
                && self
                    .manager
                    .handle_registration(self.now, &node.identity, node.registration.clone())
                    .is_ok()
            {
                node.encoder = ReportEncoder::default();
                registered_names.push(node.identity.name.clone());
            }
        }
        registered_names.iter().for_each(|name| self.deliver_assignments(name));
    }

    pub fn deliver_assignments(&mut self, name: &str) {
        let Some(node) = self.nodes.get(name) else { return };
        let assignments = self.manager.get_assignments(&node.identity, node.assignments.version);
        let Some(assignments) = assignments.ok().flatten().filter(|_| node.is_running) else {
            return;
        };
        for deletion in &assignments.deletions {
            self.record_copies.remove(&(deletion.disk, deletion.volume));
            self.store_writes();
            let record = self.records.get(&format!("volumes/{}", deletion.volume));
            assert!(
                record.is_none_or(|json| !json.contains(&format!("\"disk\":\"{}", deletion.disk))),
                "{deletion:?} names a placed replica"
            );
        }
        let keeps_frozen_volumes = self.keeps_frozen_volumes;
        let node = self.get_node_mut(name);
        for disk in &mut node.report.disks {
            disk.volumes.retain(|volume| {
                assignments
                    .deletions
                    .iter()
                    .all(|order| (order.disk, order.volume) != (disk.id, *volume))
            });
        }
        node.report.volumes.retain(|id, _| {
            assignments.volumes.iter().any(|volume| volume.spec.id == *id)
                || (keeps_frozen_volumes && assignments.is_frozen(*id))
        });
        node.rebuilds.retain(|(id, _), _| node.report.volumes.contains_key(id));
        node.report.applied_version = assignments.version;
        node.report.permitted_disks.clone_from(&assignments.permissions.disks);
        node.report.duplicate_owners.clone_from(&assignments.permissions.duplicate_owners);
        node.report.unverified_stores.clone_from(&assignments.permissions.unverified_stores);
        node.report.controller_hosts.extend(assignments.permissions.controller_hosts.clone());
        node.report.controller_serials.extend(assignments.permissions.controller_serials.clone());
        node.assignments = assignments;
        self.active_controllers.insert(name.into());
    }

    pub(super) fn run_controller(&mut self, name: &str) {
        let mut node = self.nodes.remove(name).unwrap();
        let mut volumes = std::mem::take(&mut node.assignments.volumes);
        for volume in &mut volumes {
            let membership = self.advance_membership(&mut node, volume);
            if membership != volume.membership
                && let Ok(CommitOutcome::Current(stored)) =
                    self.send_commit(&node.identity, volume, membership)
            {
                volume.membership = stored;
            }
            let evidence = self.has_record_copies.then(|| self.store_record_copy(volume));
            let report = VolumeReport { evidence, ..self.build_volume_report(&node, volume) };
            node.has_changed |= node.report.volumes.get(&volume.spec.id) != Some(&report);
            node.report.volumes.insert(volume.spec.id, report);
        }

        node.assignments.volumes = volumes;
        self.nodes.insert(name.into(), node);
    }

    /// Commits a change of the membership in `volume`, as controller node `name`.
    pub fn commit_change(
        &mut self,
        name: &str,
        volume: &VolumeAssignment,
        change: impl FnOnce(&mut Membership),
    ) -> Result<CommitOutcome, ApiError> {
        let mut membership = volume.membership.clone();
        change(&mut membership);
        self.send_commit(&self.nodes[name].identity.clone(), volume, membership)
    }

    fn send_commit(
        &mut self,
        identity: &NodeIdentity,
        volume: &VolumeAssignment,
        mut membership: Membership,
    ) -> Result<CommitOutcome, ApiError> {
        membership.revision = membership.revision.successor();
        let is_slow_eviction = volume.membership.healthy_set.iter().any(|disk| {
            self.slow_disks.contains_key(disk) && !membership.healthy_set.contains(disk)
        }) && membership.eviction_count > volume.membership.eviction_count;
        let request = CommitRequest {
            spec_version: volume.spec.description.version,
            volume: volume.spec.id,
            expected: volume.membership.get_stamp(),
            membership,
            feature_level: FeatureLevel::LATEST,
            is_slow_eviction,
            unreachable_members: Vec::new(),
        };
        self.manager.handle_commit(self.now, identity, request)
    }

    /// Takes over, evicts, retires, rebuilds and completes the intent, as a controller would.
    fn advance_membership(&mut self, node: &mut FakeNode, volume: &VolumeAssignment) -> Membership {
        let (spec, mut membership) = (&volume.spec, volume.membership.clone());
        if !node.report.volumes.contains_key(&spec.id) {
            let owner = node.registration.incarnation;
            membership.begin_epoch(membership.epoch.successor(owner as u32), OwnerId(owner.into()));
        }
        let is_usable = |replica: &&ReplicaSpec| {
            !replica.directive.is_lost()
                && self.running_disks.contains_key(&replica.disk)
                && !self.cut_links.contains(&(node.identity.name.clone(), replica.node.clone()))
        };
        let usable = BTreeMap::from_iter(
            spec.replicas.iter().filter(is_usable).map(|replica| (replica.disk, replica.directive)),
        );
        node.rebuilds.retain(|(id, disk), _| *id != spec.id || usable.contains_key(disk));
        let is_stopped = |replica: &&ReplicaSpec| {
            replica.is_rebuild_paused || replica.directive == ReplicaDirective::Retiring
        };
        for replica in spec.replicas.iter().filter(is_stopped) {
            node.rebuilds.remove(&(spec.id, replica.disk));
        }
        if !membership.healthy_set.iter().any(|disk| usable.contains_key(disk)) {
            return membership;
        }
        membership.watermarks = vec![Position { epoch: membership.epoch, sequence: Sequence(1) }];
        let writer = spec.head_export.map(|export| Writer {
            export,
            client_boot_id: None,
            state: Default::default(),
        });
        membership.writer = writer.or(membership.writer);
        let members = &mut membership.healthy_set;
        members.retain(|disk| usable.contains_key(disk));
        for (disk, directive) in usable {
            let key = (spec.id, disk);
            let mut replicas = spec.replicas.iter();
            if self.slow_disks.contains_key(&disk)
                && replicas.any(|replica| replica.disk == disk && !replica.accepts_slowness)
                && directive != ReplicaDirective::Retiring
            {
                if members.len() > 2 && members.contains(&disk) {
                    members.retain(|member| *member != disk);
                    membership.eviction_count += 1;
                }
            } else if directive == ReplicaDirective::Retiring
                && members.len() > spec.replica_count.into()
            {
                members.retain(|member| *member != disk);
            } else if directive == ReplicaDirective::Active {
                self.create_store(disk, spec.id);
                if !members.contains(&disk) {
                    node.rebuilds.entry(key).or_insert(self.step_count + REBUILD_STEP_COUNT);
                }
            }
            if node.rebuilds.get(&key).is_some_and(|end| *end <= self.step_count)
                && self.has_copied_all_data(key)
            {
                node.rebuilds.remove(&key);
                self.copied_bytes.remove(&key);
                members.push(disk);
            }
        }
        if let Some(intent) = spec.intent.filter(|intent| intent.id > membership.completed_intent)
            && !self.are_intents_stalled
        {
            membership.completed_intent = intent.id;
            if self.are_reverts_refused
                && matches!(intent.action, IntentAction::ChangeCatalog(CatalogChange::Revert(_)))
            {
                membership.failed_intent = intent.id;
            }
            if let IntentAction::Seed { volume, disk } = intent.action {
                self.create_store(disk, volume);
            } else if let Some(volume) = intent.action.get_clone() {
                membership.healthy_set.iter().for_each(|disk| self.create_store(*disk, volume));
            }
        }
        membership
    }

    /// Returns the controller's evidence.
    fn store_record_copy(&mut self, assignment: &VolumeAssignment) -> Evidence {
        let VolumeAssignment { spec, membership, .. } = assignment.clone();
        let (volume, copy) = (
            spec.id,
            Arc::new(RecordCopy {
                membership,
                description: spec.description,
                is_removal_notice: false,
                has_removal_barrier: true,
            }),
        );
        for disk in &copy.membership.healthy_set {
            if let Some(name) = self.running_disks.get(disk) {
                let previous = self.record_copies.insert((*disk, volume), copy.clone());
                self.nodes.get_mut(name).unwrap().has_changed |= previous.as_ref() != Some(&copy);
            }
        }
        Evidence::from_copy(volume, None, EvidenceKind::Controller, Some(copy))
    }

    fn create_store(&mut self, id: DiskId, volume: VolumeId) {
        let node = self.nodes.get_mut(&self.running_disks[&id]).unwrap();
        let disk = node.report.disks.iter_mut().find(|disk| disk.id == id).unwrap();
        node.has_changed |= disk.volumes.insert(volume);
    }

    fn build_volume_report(&self, node: &FakeNode, volume: &VolumeAssignment) -> VolumeReport {
        let is_healthy = |disk: &DiskId| {
            volume.membership.healthy_set.contains(disk) && self.running_disks.contains_key(disk)
        };
        let disks = volume.spec.replicas.iter().map(|replica| replica.disk);
        let replica_count = disks.clone().filter(is_healthy).count();
        let write_histogram = (self.write_latencies.get(&node.identity.name))
            .map(|latency| LatencyHistogram {
                total_us: latency.as_micros() as u64 * self.step_count,
                counts: [self.step_count, 0, 0, 0],
            })
            .unwrap_or_default();
        let replicas = disks.map(|disk| {
            let state = match node.rebuilds.contains_key(&(volume.spec.id, disk)) {
                true => ReplicaState::Rebuilding,
                false if is_healthy(&disk) => ReplicaState::Healthy,
                false => ReplicaState::Stale,
            };
            let is_retiring = |replica: &ReplicaSpec| {
                replica.disk == disk
                    && matches!(
                        replica.directive,
                        ReplicaDirective::Retiring | ReplicaDirective::Replaced
                    )
            };
            let is_erasable = volume.spec.replicas.iter().any(is_retiring);
            let data_bytes = self.data_bytes.get(&volume.spec.id).filter(|_| is_healthy(&disk));
            let copied_bytes = self.copied_bytes.get(&(volume.spec.id, disk)).copied().unwrap_or(0);
            ReplicaStatus {
                disk,
                state,
                rebuild_percent: None,
                is_erasable,
                is_removable: is_erasable,
                slowness: (self.slow_disks.get(&disk))
                    .map(|cause| Slowness { cause: *cause, excess_latency_us: 20_000 }),
                statistics: ReplicaStatistics {
                    used_bytes: data_bytes.copied().unwrap_or(copied_bytes),
                    copied_bytes,
                    latencies: ReplicaLatencies { write: write_histogram, ..Default::default() },
                    rebuild_progress_bytes: copied_bytes,
                    shared_bytes: self
                        .shared_bytes
                        .get(&(volume.spec.id, disk))
                        .copied()
                        .unwrap_or(0),
                    ..Default::default()
                },
            }
        });
        let state = match replica_count {
            0 => VolumeState::Unavailable,
            count if count < volume.spec.replica_count.into() => VolumeState::Degraded,
            _ => VolumeState::Healthy,
        };
        let exports = volume.exports.iter().map(|export| {
            let state = match export.frontend {
                Frontend::Nbd => ExportState::Listening {
                    uri: format!("{}/{}", node.identity.name, export.name),
                },
                Frontend::VhostUserBlk => ExportState::Failed { reason: "cannot bind".into() },
            };
            ExportReport { id: export.id, state }
        });
        let query_results = volume.queries.iter().map(|query| match query.kind {
            QueryKind::Verify => (
                query.id,
                QueryResult::Verified(VerifyReport { replica_count, ..Default::default() }),
            ),
            QueryKind::Usage => (query.id, QueryResult::Usage(vec![(SnapshotId(1), 4096)])),
            QueryKind::Diff(_) => (query.id, QueryResult::Failed("no data".into())),
        });
        let outage = (replica_count == 0).then(|| ReplicaOutage {
            kind: ReplicaOutageKind::FlushedWritesUnreached,
            disks: volume.membership.healthy_set.clone(),
        });
        VolumeReport {
            status: VolumeStatus {
                group_progress: None,
                retention: None,
                lacks_only_space: false,
                has_fenced_member: false,
                unrecorded_stamp: None,
                snapshots: Vec::new(),
                state,
                reason: outage.as_ref().map(|_| "no member answers".into()),
                outage,
                revision: volume.membership.revision,
                replicas: replicas.collect(),
            },
            evidence: None,
            counters: self.io_counters.get(&volume.spec.id).cloned().unwrap_or_default(),
            exports: exports.collect(),
            query_results: query_results.collect(),
        }
    }
}
