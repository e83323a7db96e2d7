//! Reduces a node's report to what the manager lacks. See `journal/partial-reports.md`.

use std::collections::{BTreeMap, BTreeSet};

use base64::prelude::{BASE64_STANDARD, Engine as _};
use pipevol_protocol::{
    DiskId, LatencySummary, ProtocolVersion, ReplicaStatistics, Stage, StageReport, StageScope,
    VolumeId,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use crate::{Assignments, Evidence, Heartbeat, IoCounters, NodeReport, VolumeReport};

/// Further copies wait until the manager has received these, and no longer asks for them.
const MAX_REPORTED_DESCRIPTION_BYTES: usize = 2 << 20;

/// A report that has the assignments version, the volumes and the stores of the previous one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartialReport {
    /// Its `stores` and `volumes` have only the entries in which more than counters have changed. Its `stages`
    /// are empty.
    pub report: Box<NodeReport>,
    pub statistics: ChangedStatistics,
}

/// It changes with every client request, so JSON carries it as one string of Postcard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChangedStatistics {
    pub volumes: Vec<VolumeCounters>,
    /// Absent if they have not changed.
    pub stages: Option<Vec<StageReport>>,
}

/// The parts of a [`VolumeReport`] that client requests change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeCounters {
    pub id: VolumeId,
    requests: IoCounters,
    /// In the order of the report's replicas.
    replicas: Vec<ReplicaStatistics>,
}

impl VolumeCounters {
    fn from_report(id: VolumeId, report: &VolumeReport) -> Self {
        let replicas = report.status.replicas.iter().map(|replica| replica.statistics);
        Self { id, requests: report.counters.clone(), replicas: replicas.collect() }
    }

    pub fn copy_to(&self, report: &mut VolumeReport) {
        report.counters.clone_from(&self.requests);
        for (replica, statistics) in report.status.replicas.iter_mut().zip(&self.replicas) {
            replica.statistics = *statistics;
        }
    }
}

/// The event loop, the volume and the disk. Postcard cannot omit a field, as [`StageScope`] does.
type PackedScope = (Option<usize>, Option<u128>, Option<u128>);
type PackedStatistics = (Vec<VolumeCounters>, Option<Vec<(PackedScope, Stage, LatencySummary)>>);

impl Serialize for ChangedStatistics {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let pack_stage = |&StageReport { scope, stage, latency }| {
            let (volume, disk) = (scope.volume.map(|id| id.0), scope.disk.map(|id| id.0));
            ((scope.event_loop, volume, disk), stage, latency)
        };
        let stages =
            self.stages.as_ref().map(|stages| Vec::from_iter(stages.iter().map(pack_stage)));
        let bytes = postcard::to_stdvec(&(&self.volumes, stages)).map_err(ser::Error::custom)?;
        (ProtocolVersion::LATEST, BASE64_STANDARD.encode(bytes)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ChangedStatistics {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (ProtocolVersion(version), text) = <(_, String)>::deserialize(deserializer)?;
        let ProtocolVersion(expected) = ProtocolVersion::LATEST;
        if version != expected {
            let message = format!("the statistics have version {version}, expected {expected}");
            return Err(de::Error::custom(message));
        }
        let bytes = BASE64_STANDARD.decode(text).map_err(de::Error::custom)?;
        let (volumes, stages): PackedStatistics =
            postcard::from_bytes(&bytes).map_err(de::Error::custom)?;
        let unpack_stage = |((event_loop, volume, disk), stage, latency): (PackedScope, _, _)| {
            let (volume, disk) = (volume.map(VolumeId), disk.map(DiskId));
            StageReport { scope: StageScope { event_loop, volume, disk }, stage, latency }
        };
        let stages = stages.map(|stages| stages.into_iter().map(unpack_stage).collect());
        Ok(Self { volumes, stages })
    }
}

impl Heartbeat {
    /// The complete report, or else the partial one.
    pub fn get_report(&self) -> Option<&NodeReport> {
        self.report.as_ref().or(self.partial_report.as_ref().map(|partial| &*partial.report))
    }

    pub fn get_report_mut(&mut self) -> Option<&mut NodeReport> {
        self.report.as_mut().or(self.partial_report.as_mut().map(|partial| &mut *partial.report))
    }
}

/// Encodes the reports of one session.
#[derive(Default)]
pub struct ReportEncoder {
    previous: Option<NodeReport>,
}

impl ReportEncoder {
    /// Sets only the result's reports. If that heartbeat fails, continue with a new encoder.
    pub fn encode_report(
        &mut self,
        mut report: NodeReport,
        assignments: &Assignments,
    ) -> Heartbeat {
        select_copies(&mut report, &assignments.requested_copies);
        if self.previous.as_ref() == Some(&report) {
            return Heartbeat::default();
        }
        if let Some(previous) = self.previous.replace(report.clone()) {
            omit_unchanged_fields(&mut report, &previous);
            // The manager judges a report by its assignments, and may refuse a copy that it later accepts.
            if assignments.partial_report_version == Some(ProtocolVersion::LATEST)
                && assignments.requested_copies.is_empty()
                && report.applied_version == previous.applied_version
                && iter_entry_keys(&report).eq(iter_entry_keys(&previous))
            {
                let partial_report = Some(omit_unchanged_entries(report, previous));
                return Heartbeat { partial_report, ..Heartbeat::default() };
            }
        }
        Heartbeat { report: Some(report), ..Heartbeat::default() }
    }
}

/// Removes the copies that the manager has not requested, and those beyond the size limit.
fn select_copies(report: &mut NodeReport, requested_copies: &BTreeSet<VolumeId>) {
    let controllers = report.volumes.values_mut().filter_map(|volume| volume.evidence.as_mut());
    let markers = report.markers.iter_mut().flatten();
    let mut description_bytes = 0;
    // The request for a volume ends only with all its copies, so they are sent together.
    let mut selected_volumes = BTreeSet::new();
    for Evidence { volume, copy, .. } in report.stores.iter_mut().chain(controllers).chain(markers)
    {
        if requested_copies.contains(volume) && description_bytes <= MAX_REPORTED_DESCRIPTION_BYTES
        {
            selected_volumes.insert(*volume);
        }
        copy.take_if(|_| !selected_volumes.contains(volume));
        description_bytes += copy.as_ref().map_or(0, |copy| copy.description.json.len());
    }
}

fn omit_unchanged_fields(report: &mut NodeReport, previous: &NodeReport) {
    fn clear_if_equal<T: Default + PartialEq>(value: &mut T, previous: &T) {
        if value == previous {
            *value = T::default();
        }
    }
    clear_if_equal(&mut report.revocations, &previous.revocations);
    clear_if_equal(&mut report.controller_serials, &previous.controller_serials);
    clear_if_equal(&mut report.controller_hosts, &previous.controller_hosts);
    clear_if_equal(&mut report.export_names, &previous.export_names);
    clear_if_equal(&mut report.markers, &previous.markers);
}

/// The volume and the disk of each entry, and whether it has evidence. A partial report cannot remove either.
fn iter_entry_keys(report: &NodeReport) -> impl Iterator<Item = (VolumeId, Option<DiskId>, bool)> {
    let volumes = report.volumes.iter().map(|(id, volume)| (*id, None, volume.evidence.is_some()));
    volumes.chain(report.stores.iter().map(|store| (store.volume, store.disk, true)))
}

/// Both reports have the same [`iter_entry_keys`].
fn omit_unchanged_entries(mut report: NodeReport, previous: NodeReport) -> PartialReport {
    let mut statistics = ChangedStatistics {
        stages: Some(std::mem::take(&mut report.stages)).filter(|new| *new != previous.stages),
        volumes: Vec::new(),
    };
    let mut previous_stores = previous.stores.iter();
    report.stores.retain(|store| previous_stores.next() != Some(store));
    let pairs = std::mem::take(&mut report.volumes).into_iter().zip(previous.volumes.into_values());
    report.volumes = BTreeMap::from_iter(pairs.filter_map(|((id, new), mut old)| {
        if new != old {
            let counters = VolumeCounters::from_report(id, &new);
            counters.copy_to(&mut old);
            statistics.volumes.extend((new == old).then_some(counters));
        }
        (new != old).then_some((id, new))
    }));
    PartialReport { report: report.into(), statistics }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use pipevol_protocol::{RecordCopy, Revision};
    use serde_json::json;

    use super::*;
    use crate::EvidenceKind;

    fn build_report() -> NodeReport {
        let replica = json!({
            "disk": DiskId(7), "state": "healthy", "statistics": ReplicaStatistics::default()
        });
        let volume: VolumeReport = serde_json::from_value(json!({
            "status": {"state": "healthy", "revision": 1, "replicas": [replica]},
            "counters": IoCounters::default(), "exports": [], "query_results": [],
        }))
        .unwrap();
        let ids = (0..15).map(VolumeId);
        let build_store = |id| Evidence::from_copy(id, Some(DiskId(7)), EvidenceKind::Store, None);
        NodeReport {
            volumes: ids.clone().map(|id| (id, volume.clone())).collect(),
            stores: ids.map(build_store).collect(),
            ..Default::default()
        }
    }

    fn build_assignments(version: Option<u16>) -> Assignments {
        Assignments { partial_report_version: version.map(ProtocolVersion), ..Default::default() }
    }

    /// Returns the heartbeat after `change`, as the manager decodes it.
    fn encode_change(assignments: &Assignments, change: impl FnOnce(&mut NodeReport)) -> Heartbeat {
        let (mut encoder, mut report) = (ReportEncoder::default(), build_report());
        assert_eq!(encoder.encode_report(report.clone(), assignments).report, Some(report.clone()));
        change(&mut report);
        let heartbeat = encoder.encode_report(report, assignments);
        serde_json::from_slice(&serde_json::to_vec(&heartbeat).unwrap()).unwrap()
    }

    fn count_request(report: &mut NodeReport) {
        let volume = report.volumes.get_mut(&VolumeId(3)).unwrap();
        volume.counters.write.record_request(4096, Duration::from_micros(300), false);
        volume.status.replicas[0].statistics.used_bytes += 4096;
    }

    #[test]
    fn partial_report_has_only_the_changed_entries() {
        let mut expected = build_report();
        count_request(&mut expected);
        expected.volumes.get_mut(&VolumeId(5)).unwrap().status.revision = Revision(2);
        expected.stores[9].fenced_store_count = 1;
        expected.stages.push(StageReport {
            scope: StageScope::for_replica(VolumeId(u128::MAX), DiskId(7)),
            stage: Stage::Link,
            latency: LatencySummary { sample_count: 1, p50_us: 2, p99_us: 3, max_us: 4 },
        });
        let assignments = build_assignments(Some(ProtocolVersion::LATEST.0));
        let heartbeat = encode_change(&assignments, |report| report.clone_from(&expected));
        assert_eq!(heartbeat.report, None);
        let PartialReport { report, statistics } = heartbeat.partial_report.unwrap();
        assert_eq!(report.volumes, [(VolumeId(5), expected.volumes[&VolumeId(5)].clone())].into());
        assert_eq!(report.stores, [expected.stores[9].clone()]);
        assert_eq!(statistics.stages, Some(expected.stages));
        let [counters] = &statistics.volumes[..] else { panic!("{:?}", statistics.volumes) };
        let mut volume = build_report().volumes[&counters.id].clone();
        counters.copy_to(&mut volume);
        assert_eq!((counters.id, &volume), (VolumeId(3), &expected.volumes[&VolumeId(3)]));
    }

    #[test]
    fn report_is_complete_after_a_removal_or_new_assignments() {
        let changes: [fn(&mut NodeReport); 3] = [
            |report| drop(report.volumes.pop_last()),
            |report| drop(report.stores.pop()),
            |report| report.applied_version.counter += 1,
        ];
        for change in changes {
            let assignments = build_assignments(Some(ProtocolVersion::LATEST.0));
            let mut expected = build_report();
            change(&mut expected);
            assert_eq!(encode_change(&assignments, change).report, Some(expected));
        }
    }

    #[test]
    fn manager_of_another_release_gets_complete_reports() {
        for version in [None, Some(ProtocolVersion::LATEST.0 + 1)] {
            let heartbeat = encode_change(&build_assignments(version), count_request);
            assert!(heartbeat.report.is_some() && heartbeat.partial_report.is_none());
        }
        let result = serde_json::from_value::<ChangedStatistics>(json!([99, "AAA="]));
        assert!(result.unwrap_err().to_string().contains("version 99"));
    }

    #[test]
    fn report_at_the_size_limit_has_every_copy_of_some_volume() {
        let mut copy = RecordCopy::default();
        copy.description.json = " ".repeat(MAX_REPORTED_DESCRIPTION_BYTES + 1);
        let volumes = [VolumeId(1), VolumeId(2)];
        let copy = Arc::new(copy);
        let evidence = volumes
            .map(|id| Evidence::from_copy(id, None, EvidenceKind::Store, Some(copy.clone())));
        let report = NodeReport {
            stores: evidence.to_vec(),
            markers: Some(evidence.into()),
            ..Default::default()
        };
        let assignments = Assignments { requested_copies: volumes.into(), ..Default::default() };
        let report = ReportEncoder::default().encode_report(report, &assignments).report.unwrap();
        let entries = report.stores.iter().chain(report.markers.iter().flatten());
        assert_eq!(
            Vec::from_iter(entries.map(|entry| entry.copy.is_some())),
            [true, false, true, false]
        );
    }
}
