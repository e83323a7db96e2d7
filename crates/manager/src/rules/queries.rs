//! Requests that a volume's controller answers: verify, snapshot usage and diffs. They are not stored,
//! and last only while a client polls them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use pipevol_api::{
    ApiError, DiffPage, DiffQuery, DiffRequest, ErrorCode, Query, QueryKind, QueryResult,
    SnapshotInfo,
};
use pipevol_protocol::{
    BLOCK_SIZE, CatalogChange, Checksum, FeatureLevel, IntentAction, IntentId, VerifyReport,
    VolumeId,
};

use super::cluster::Cluster;
use super::{recovery, volumes};

const MAX_QUERIES_PER_VOLUME: usize = 8;
/// Each result can take 1 MiB of a heartbeat.
const MAX_DIFFS_PER_NODE: usize = 8;
/// A query that no client has polled for this long is cancelled.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// After this long, snapshots are listed without their space, and without those that are being created.
const USAGE_TIMEOUT: Duration = Duration::from_secs(20);

struct ActiveQuery {
    kind: QueryKind,
    started_at: Instant,
    polled_at: Instant,
    /// The last snapshot creation that was unfinished at `started_at`.
    awaited_intent: Option<IntentId>,
}

#[derive(Default)]
pub struct Queries {
    /// By controller node, and then by volume and query id.
    by_node: BTreeMap<String, BTreeMap<(VolumeId, u64), ActiveQuery>>,
}

impl Queries {
    pub fn list_queries(&self, node: &str, volume: VolumeId) -> Vec<Query> {
        let queries = self
            .by_node
            .get(node)
            .into_iter()
            .flat_map(|queries| queries.range(get_volume_range(volume)));
        queries.map(|((_, id), query)| Query { id: *id, kind: query.kind }).collect()
    }

    /// Starts a comparison of the replicas. Repeat the call with the same random `query_id` while
    /// it gives [`ErrorCode::Pending`].
    pub fn poll_verify(
        &mut self,
        cluster: &mut Cluster,
        now: Instant,
        name: &str,
        query_id: u64,
    ) -> Result<VerifyReport, ApiError> {
        let volume = cluster.volumes.find_volume(&cluster.recovery, name)?;
        recovery::require_recovered(cluster, now, volume.record.id, false)?;
        volumes::require_available(cluster, now, volume)?;
        let reason = match self.poll_query(
            cluster,
            now,
            volume.record.id,
            Query { id: query_id, kind: QueryKind::Verify },
        )? {
            QueryResult::Verified(report) => return Ok(report),
            QueryResult::Failed(reason) => reason,
            QueryResult::Usage(_) | QueryResult::Diff(_) => {
                "the request id is in use by another request".into()
            }
        };
        Err(ErrorCode::FailedPrecondition
            .with_message(format!("cannot verify volume {name}: {reason}")))
    }

    /// Lists the snapshots with their space, and is repeated like [`Self::poll_verify`]. It waits for the
    /// creations that were recorded earlier, so that the list settles an interrupted `snapshot create`.
    pub fn poll_snapshot_list(
        &mut self,
        cluster: &mut Cluster,
        now: Instant,
        name: &str,
        query_id: u64,
    ) -> Result<Vec<SnapshotInfo>, ApiError> {
        let volume = cluster.volumes.find_volume(&cluster.recovery, name)?;
        let id = volume.record.id;
        let mut usage = None;
        if volume.is_available()
            && !cluster.recovery.is_recovering(id)
            && !volume.record.snapshots.is_empty()
            && let QueryResult::Usage(entries) =
                self.poll_query(cluster, now, id, Query { id: query_id, kind: QueryKind::Usage })?
        {
            usage = Some(std::collections::BTreeMap::from_iter(entries));
        }
        let record = &cluster.volumes[&id].record;
        let snapshots = record.iter_ready_snapshots().map(|snapshot| SnapshotInfo {
            used_bytes: usage.as_ref().and_then(|usage| usage.get(&snapshot.id).copied()),
            ..record.describe_snapshot(snapshot)
        });
        Ok(snapshots.collect())
    }

    /// Returns one page of a diff, and is repeated like [`Self::poll_verify`].
    pub fn poll_diff(
        &mut self,
        cluster: &mut Cluster,
        now: Instant,
        [name, snapshot_name]: [&str; 2],
        DiffQuery { base: base_name, after }: &DiffQuery,
        query_id: u64,
    ) -> Result<DiffPage, ApiError> {
        let create_error = |reason: &str| {
            ErrorCode::FailedPrecondition.with_message(format!(
                "cannot compare {name}@{base_name} with {name}@{snapshot_name}: {reason}"
            ))
        };
        let volume = cluster.volumes.find_volume(&cluster.recovery, name)?;
        let record = &volume.record;
        recovery::require_recovered(cluster, now, record.id, false)?;
        let (base, snapshot) =
            (record.find_ready_snapshot(base_name)?, record.find_ready_snapshot(snapshot_name)?);
        volumes::require_available(cluster, now, volume)?;
        if cluster.nodes[&record.controller].record.registration.feature_level < FeatureLevel::V6 {
            return Err(create_error(&format!(
                "node {} runs release 0.5.0; upgrade it",
                record.controller
            )));
        }
        let identities = [base, snapshot].map(|snapshot| record.get_snapshot_identity(snapshot));
        let pair = format!("{:016x}", Checksum::compute(format!("{identities:?}").as_bytes()).0);
        let size_bytes = record.get_snapshot_size(snapshot);
        let (offset, expected_pair) = after.as_deref().map_or(Ok((0, &*pair)), parse_cursor)?;
        if expected_pair != pair {
            return Err(create_error("one of them was replaced after the first page; start again"));
        }
        let request = DiffRequest {
            base: base.id,
            snapshot: snapshot.id,
            offset: offset.min(size_bytes),
            size_bytes,
        };
        // An answer from before a salvage, or to another request with this id, matches nothing.
        let id = Checksum::compute(format!("{query_id} {pair} {offset}").as_bytes()).0;
        match self.poll_query(
            cluster,
            now,
            record.id,
            Query { id, kind: QueryKind::Diff(request) },
        )? {
            QueryResult::Diff(page) => Ok(DiffPage {
                ranges: page.decode_ranges(),
                end_offset: page.end_offset,
                size_bytes,
                next: (page.end_offset < size_bytes).then(|| format!("{}-{pair}", page.end_offset)),
            }),
            QueryResult::Failed(reason) => Err(create_error(&reason)),
            _ => Err(create_error("the request id is in use by another request")),
        }
    }

    pub fn expire_queries(&mut self, cluster: &mut Cluster, now: Instant) {
        let mut changed_nodes = Vec::new();
        for (name, queries) in &mut self.by_node {
            let expired = queries.extract_if(.., |_, query| now - query.polled_at >= IDLE_TIMEOUT);
            changed_nodes.extend((expired.count() > 0).then(|| name.clone()));
        }
        for name in changed_nodes {
            cluster.nodes.notify_node(&name);
        }
    }

    fn poll_query(
        &mut self,
        cluster: &mut Cluster,
        now: Instant,
        id: VolumeId,
        query: Query,
    ) -> Result<QueryResult, ApiError> {
        let volume = &cluster.volumes[&id];
        let controller = volume.record.controller.clone();
        let mut results = volume.get_report().into_iter().flat_map(|report| &report.query_results);
        let mut result = results.find(|(id, _)| *id == query.id).map(|(_, result)| result.clone());
        let completed_intent = volume.record.membership.completed_intent;
        let last_creation = volume.record.intents.iter().rfind(|intent| {
            matches!(intent.action, IntentAction::ChangeCatalog(CatalogChange::CreateSnapshot(_)))
        });
        let awaited_intent =
            last_creation.map(|intent| intent.id).filter(|_| query.kind == QueryKind::Usage);
        let queries = self.by_node.entry(controller.clone()).or_default();
        let key = (id, query.id);
        if let Some(active) = queries.get_mut(&key) {
            active.polled_at = now;
            if active.kind == QueryKind::Usage && now - active.started_at >= USAGE_TIMEOUT {
                result.get_or_insert(QueryResult::Usage(Vec::new()));
            } else if active.awaited_intent > Some(completed_intent) {
                result = None;
            }
            if result.is_some() {
                queries.remove(&key);
                cluster.nodes.notify_node(&controller);
            }
        } else if result.is_none()
            && queries.range(get_volume_range(id)).count() < MAX_QUERIES_PER_VOLUME
            && !(is_diff(query.kind)
                && queries.values().filter(|other| is_diff(other.kind)).count()
                    >= MAX_DIFFS_PER_NODE)
        {
            queries.insert(
                key,
                ActiveQuery { kind: query.kind, started_at: now, polled_at: now, awaited_intent },
            );
            cluster.nodes.notify_node(&controller);
        }
        result.ok_or_else(|| {
            ErrorCode::Pending.with_message(format!("node {controller} has not answered yet"))
        })
    }
}

fn get_volume_range(volume: VolumeId) -> RangeInclusive<(VolumeId, u64)> {
    (volume, 0)..=(volume, u64::MAX)
}

fn is_diff(kind: QueryKind) -> bool {
    matches!(kind, QueryKind::Diff(_))
}

/// Returns the offset, and the checksum of the two snapshots' identities.
fn parse_cursor(cursor: &str) -> Result<(u64, &str), ApiError> {
    let parts =
        cursor.split_once('-').and_then(|(offset, pair)| Some((offset.parse().ok()?, pair)));
    parts.filter(|(offset, _)| offset % BLOCK_SIZE as u64 == 0).ok_or_else(|| {
        ErrorCode::InvalidArgument
            .with_message("`after` must be the `next` value of the previous page")
    })
}
