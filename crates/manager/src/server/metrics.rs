//! Prometheus metrics. The leader exports those of the whole cluster, from the nodes' reports.

use std::fmt;

use axum::http::header;
use axum::response::IntoResponse;
use pipevol_api::{
    ApiError, ErrorCode, EventKind, NodeInfo, NodeState, OperationCounters, PageQuery,
    SlowResource, StageInfo, VolumeInfo, VolumeStatistics, get_variant_name,
};
use pipevol_protocol::{LatencyHistogram, ReplicaState};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use super::request::{ErrorResponse, Input, NoInput, Operator};
use crate::rules::{Manager, Page};
use crate::term::{StoreProgress, Term};

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// The exported latency bounds are 2^i µs for these i, from 128 µs to about 1 s.
const LATENCY_BOUND_EXPONENTS: [usize; 8] = [7, 9, 10, 11, 12, 14, 16, 20];

type Labels = Vec<(&'static str, String)>;
/// The name, help text and type of a metric, and its value for one item.
type Metric<T> = (&'static str, &'static str, MetricType, fn(&T) -> u64);

#[derive(Debug, Default)]
struct ClusterMetrics {
    /// It has only one project's volumes.
    is_for_project: bool,
    /// Absent on a standby.
    progress: Option<StoreProgress>,
    event_counts: Vec<(EventKind, u64)>,
    event_times: Vec<(EventKind, u64)>,
    recovering_volume_count: Option<usize>,
    status: Option<pipevol_api::ClusterStatus>,
    slow_resources: Vec<SlowResource>,
    nodes: Vec<NodeInfo>,
    volumes: Vec<VolumeInfo>,
    statistics: Vec<VolumeStatistics>,
    node_stages: Vec<Vec<StageInfo>>,
}

pub async fn get_metrics(
    operator: Operator,
    _: Input<NoInput>,
) -> Result<impl IntoResponse, ErrorResponse> {
    let project = &operator.scope.project;
    let metrics = match operator.server.get_term() {
        Ok(term) if project.is_some() => ClusterMetrics {
            progress: Some(term.get_progress()),
            is_for_project: true,
            volumes: list_all(&term, project, |rules, _, query| rules.list_volumes(query)).await?,
            statistics: list_all(&term, project, Manager::list_volume_statistics).await?,
            ..ClusterMetrics::default()
        },
        Ok(term) => ClusterMetrics {
            is_for_project: false,
            progress: Some(term.get_progress()),
            event_counts: term.call_rules(|rules, _| Ok(rules.get_event_counts())).await?,
            event_times: term.call_rules(|rules, _| Ok(rules.list_latest_event_times())).await?,
            recovering_volume_count: Some(
                term.call_rules(|rules, _| Ok(rules.count_recovering_volumes())).await?,
            ),
            status: Some(term.call_rules(|rules, _| Ok(rules.get_status())).await?),
            slow_resources: term.call_rules(|rules, _| Ok(rules.list_slow_resources())).await?,
            nodes: list_all(&term, project, |rules, _, query| rules.list_nodes(query)).await?,
            volumes: [
                list_all(&term, project, |rules, _, query| rules.list_volumes(query)).await?,
                list_all(&term, project, |rules, _, query| rules.list_base_volumes(query)).await?,
            ]
            .concat(),
            statistics: list_all(&term, project, Manager::list_volume_statistics).await?,
            node_stages: list_all(&term, project, |rules, _, query| rules.list_node_stages(query))
                .await?,
        },
        Err(_) => ClusterMetrics::default(),
    };
    let encode_text = move || {
        let mut registry = Registry::with_prefix("pipevol");
        registry.register_collector(Box::new(metrics));
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).ok().map(|()| text)
    };
    let text = tokio::task::spawn_blocking(encode_text).await.ok().flatten();
    let text = text.ok_or_else(|| ErrorCode::Internal.with_message("cannot encode the metrics"))?;
    Ok(([(header::CONTENT_TYPE, CONTENT_TYPE)], text))
}

/// Reads one page at a time, so that a scrape of a large cluster does not delay commits.
async fn list_all<T>(
    term: &Term,
    project: &Option<String>,
    list: fn(&Manager, std::time::Instant, &PageQuery) -> Page<T>,
) -> Result<Vec<T>, ApiError> {
    let mut items = Vec::new();
    let mut next_query = Some(PageQuery { project: project.clone(), ..PageQuery::default() });
    while let Some(query) = next_query {
        let page = term.call_rules(|rules, now| Ok(list(rules, now, &query))).await?;
        items.extend(page.items);
        next_query = page.next_after.map(|name| PageQuery { after: Some(name), ..query });
        tokio::task::yield_now().await;
    }
    Ok(items)
}

impl Collector for ClusterMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.encode_manager(&mut encoder)?;
        encode_table(
            &mut encoder,
            tables::SPACE,
            self.status.iter().map(|status| (vec![], status)),
        )?;
        self.encode_nodes(&mut encoder)?;
        self.encode_disks(&mut encoder)?;
        self.encode_slow_resources(&mut encoder)?;
        self.encode_volumes(&mut encoder)?;
        self.encode_replicas(&mut encoder)?;
        self.encode_stages(&mut encoder)?;
        self.encode_requests(&mut encoder)
    }
}

#[rustfmt::skip]
mod tables {
    use pipevol_api::{DiskInfo, NodeReplicaStatistics, ReplicaInfo};
    use prometheus_client::metrics::MetricType::{Counter, Gauge};

    use super::*;

    pub const LEADERSHIP: &[Metric<bool>] = &[
        ("manager_is_leader", "Whether this manager leads", Gauge, |leads| (*leads).into()),
    ];
    pub const STORE: &[Metric<StoreProgress>] = &[
        ("metadata_transactions", "Transactions in this term", Counter,
            |store| store.transaction_count),
        ("metadata_written_bytes", "Keys and values written in this term", Counter,
            |store| store.written_bytes),
    ];
    pub const RECOVERY: &[Metric<usize>] = &[
        ("recovering_volumes", "Volumes that are newer than the metadata, or may be", Gauge,
            |count| *count as u64),
    ];
    pub const SPACE: &[Metric<pipevol_api::ClusterStatus>] = &[
        ("cluster_available_bytes", "Free space of the usable disks", Gauge,
            |status| status.available_bytes),
        ("cluster_growth_bytes_per_day", "Recent rise of their used space", Gauge,
            |status| status.growth_bytes_per_day),
    ];
    pub const EVENT_TIMES: &[Metric<u64>] = &[
        ("last_event_timestamp_seconds", "When the latest stored event occurred", Gauge, |time| *time),
    ];

    pub const EVENTS: &[Metric<u64>] = &[
        ("events", "Events in this term", Counter, |count| *count),
    ];
    pub const NODE_STATE: &[Metric<NodeInfo>] = &[
        ("node_state", "1, with the state, failure domains and version as labels", Gauge, |_| 1),
    ];
    pub const CERTIFICATE: &[Metric<u64>] = &[
        ("node_certificate_expiry_timestamp_seconds", "When the node's certificate expires", Gauge,
            |expires_at_ms| expires_at_ms / 1000),
    ];
    pub const NODE: &[Metric<NodeInfo>] = &[
        ("node_up", "Whether the node sends heartbeats", Gauge,
            |node| (node.state != NodeState::Down).into()),
        ("node_volumes", "Volumes with their controller or a replica on the node", Gauge,
            |node| node.volume_count as u64),
    ];
    pub const DISK: &[Metric<DiskInfo>] = &[
        ("disk_faulty", "Whether the disk is failed, read-only or missing", Gauge,
            |disk| disk.state.is_faulty().into()),
        ("disk_capacity_bytes", "Size of the disk", Gauge, |disk| disk.capacity_bytes),
        ("disk_available_bytes", "Free space", Gauge, |disk| disk.available_bytes),
        ("disk_growth_bytes_per_day", "Recent rise of the used space", Gauge,
            |disk| disk.growth_bytes_per_day),
        ("disk_provisioned_bytes", "Total size of the placed replicas", Gauge,
            |disk| disk.provisioned_bytes),
        ("disk_orphans", "Stores that the metadata does not account for", Gauge,
            |disk| disk.orphans.len() as u64),
    ];
    pub const SLOW: &[Metric<SlowResource>] = &[
        ("slow_volumes", "Volumes that a slow node or disk has affected", Gauge,
            |slow| slow.volume_count as u64),
        ("slow_since_timestamp_seconds", "When the node or disk became slow", Gauge,
            |slow| slow.since / 1000),
    ];
    pub const VOLUME_STATE: &[Metric<VolumeInfo>] = &[
        ("volume_state", "1, with the state and controller node as labels", Gauge, |_| 1),
    ];
    pub const VOLUME: &[Metric<VolumeInfo>] = &[
        ("volume_size_bytes", "Provisioned size", Gauge, |volume| volume.size_bytes),
        ("volume_desired_replicas", "Configured replica count", Gauge,
            |volume| volume.replica_count.into()),
        ("volume_snapshots", "Snapshot count", Gauge, |volume| volume.snapshot_count as u64),
        ("volume_evictions", "Evictions from the healthy set", Counter,
            |volume| volume.eviction_count),
    ];
    pub const REBUILD: &[Metric<ReplicaInfo>] = &[
        ("replica_rebuild_percent", "Progress of a running rebuild", Gauge,
            |replica| replica.rebuild_percent.unwrap_or(0).into()),
    ];
    pub const REPLICA: &[Metric<NodeReplicaStatistics>] = &[
        ("replica_healthy", "Whether the replica is in the healthy set", Gauge,
            |replica| (replica.state == ReplicaState::Healthy).into()),
        ("replica_used_bytes", "Host space in use", Gauge, |replica| replica.statistics.used_bytes),
        ("replica_lag_mutations", "Mutations sent and not held yet", Gauge,
            |replica| replica.statistics.lag_count),
        ("replica_copied_bytes", "Data copied by rebuilds and repairs", Counter,
            |replica| replica.statistics.copied_bytes),
        ("replica_checksum_errors", "Blocks that failed their checksum", Counter,
            |replica| replica.statistics.checksum_error_count),
    ];
    pub const QUEUE: &[Metric<VolumeStatistics>] = &[
        ("volume_inflight_requests", "Client requests in flight", Gauge,
            |volume| volume.counters.inflight_count),
    ];
    pub const OPERATION: &[Metric<OperationCounters>] = &[
        ("volume_request_errors", "Failed client requests", Counter,
            |counters| counters.error_count),
        ("volume_request_bytes", "Bytes in client requests", Counter,
            |counters| counters.total_bytes),
    ];
}

impl ClusterMetrics {
    fn encode_manager(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        encode_table(encoder, tables::LEADERSHIP, [(vec![], &self.progress.is_some())])?;
        for (table, values) in
            [(tables::EVENTS, &self.event_counts), (tables::EVENT_TIMES, &self.event_times)]
        {
            let rows =
                values.iter().map(|(kind, value)| (vec![("kind", get_variant_name(kind))], value));
            encode_table(encoder, table, rows)?;
        }
        encode_table(
            encoder,
            tables::RECOVERY,
            self.recovering_volume_count.iter().map(|count| (vec![], count)),
        )?;
        encode_table(
            encoder,
            tables::STORE,
            self.progress
                .iter()
                .filter(|_| !self.is_for_project)
                .map(|progress| (vec![], progress)),
        )
    }

    fn encode_nodes(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let nodes = self
            .nodes
            .iter()
            .map(|node| (vec![("node", node.name.clone()), ("role", node.role.to_string())], node));
        encode_table(encoder, tables::NODE, nodes.clone())?;
        let certificates = nodes
            .clone()
            .filter_map(|(labels, node)| Some((labels, node.certificate_expires_at_ms.as_ref()?)));
        encode_table(encoder, tables::CERTIFICATE, certificates)?;
        let states = nodes.map(|(mut labels, node)| {
            labels.push(("state", get_variant_name(&node.state)));
            labels.push(("host", node.host.clone()));
            labels.push(("rack", node.rack.clone().unwrap_or_default()));
            labels.push(("version", node.version.clone().unwrap_or_default()));
            (labels, node)
        });
        encode_table(encoder, tables::NODE_STATE, states)
    }

    fn encode_disks(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let disks =
            self.nodes.iter().filter(|node| node.state != NodeState::Down).flat_map(|node| {
                node.disks.iter().map(|disk| {
                    let (id, path) = (disk.id.to_string(), disk.path.display().to_string());
                    (vec![("node", node.name.clone()), ("disk", id), ("path", path)], disk)
                })
            });
        encode_table(encoder, tables::DISK, disks)
    }

    /// The path is empty for a whole node.
    fn encode_slow_resources(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let rows = self.slow_resources.iter().map(|slow| {
            let path = slow.disk.as_ref().map(|path| path.display().to_string());
            (vec![("node", slow.node.clone()), ("path", path.unwrap_or_default())], slow)
        });
        encode_table(encoder, tables::SLOW, rows)
    }

    fn encode_volumes(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let volumes =
            self.volumes.iter().map(|volume| (vec![("volume", volume.name.clone())], volume));
        encode_table(encoder, tables::VOLUME, volumes.clone())?;
        let states = volumes.map(|(mut labels, volume)| {
            labels.push(("state", get_variant_name(&volume.state)));
            labels.push(("controller", volume.controller.clone()));
            (labels, volume)
        });
        encode_table(encoder, tables::VOLUME_STATE, states)
    }

    fn encode_replicas(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let build_labels = |volume: &str, node: &str, disk: pipevol_protocol::DiskId| {
            vec![("volume", volume.into()), ("node", node.into()), ("disk", disk.to_string())]
        };
        let replicas = self.statistics.iter().flat_map(|volume| {
            volume
                .replicas
                .iter()
                .map(|replica| (build_labels(&volume.name, &replica.node, replica.disk), replica))
        });
        encode_table(encoder, tables::REPLICA, replicas.clone())?;
        let histograms = replicas.flat_map(|(labels, replica)| {
            let latencies = replica.statistics.latencies;
            [("write", latencies.write), ("sync", latencies.sync)].map(|(operation, histogram)| {
                let labels = [&labels[..], &[("operation", operation.into())]].concat();
                (labels, histogram.total_us, histogram.counts.to_vec())
            })
        });
        let (name, help) = ("replica_request_duration_seconds", "Sampled round trips to a replica");
        encode_histograms(encoder, (name, help), &LatencyHistogram::BOUNDS_US, histograms)?;
        let rebuilds = self.volumes.iter().flat_map(|volume| {
            let replicas =
                volume.replicas.iter().filter(|replica| replica.rebuild_percent.is_some());
            replicas
                .map(|replica| (build_labels(&volume.name, &replica.node, replica.disk), replica))
        });
        encode_table(encoder, tables::REBUILD, rebuilds)
    }

    fn encode_stages(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let (name, help) = ("stage_latency_seconds", "Sampled latency in the last ten seconds");
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for info @ StageInfo { latency, .. } in self.node_stages.iter().flatten() {
            let mut labels =
                vec![("stage", get_variant_name(&info.stage)), ("node", info.node.clone())];
            labels.extend(info.volume.clone().map(|volume| ("volume", volume)));
            labels.extend(info.disk.map(|disk| ("disk", disk.to_string())));
            labels.extend(info.event_loop.map(|index| ("event_loop", index.to_string())));
            for (statistic, latency_us) in
                [("p50", latency.p50_us), ("p99", latency.p99_us), ("max", latency.max_us)]
            {
                let labels = [&[("statistic", statistic.into())], &labels[..]].concat();
                family.encode_family(&labels)?.encode_gauge(&(latency_us as f64 / 1e6))?;
            }
        }
        Ok(())
    }

    /// An operation that a volume has never served has no series.
    fn encode_requests(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let volumes =
            self.statistics.iter().map(|volume| (vec![("volume", volume.name.clone())], volume));
        encode_table(encoder, tables::QUEUE, volumes)?;
        let operations =
            self.statistics.iter().flat_map(|VolumeStatistics { name, counters, .. }| {
                [
                    ("read", &counters.read),
                    ("write", &counters.write),
                    ("flush", &counters.flush),
                    ("trim", &counters.trim),
                ]
                .into_iter()
                .filter(|(_, counters)| counters.request_count > 0)
                .map(|(operation, counters)| {
                    (vec![("volume", name.clone()), ("operation", operation.into())], counters)
                })
            });
        encode_table(encoder, tables::OPERATION, operations.clone())?;
        let (name, help) = ("volume_request_duration_seconds", "Latency of client requests");
        let histograms = operations.map(|(labels, counters)| {
            (labels, counters.total_latency_us, merge_latency_buckets(&counters.latency_buckets))
        });
        let bounds_us = LATENCY_BOUND_EXPONENTS.map(|exponent| 1 << exponent);
        encode_histograms(encoder, (name, help), &bounds_us, histograms)
    }
}

/// Each histogram has its total in microseconds, and one more count than `bounds_us` has bounds.
/// An empty histogram has no series.
fn encode_histograms(
    encoder: &mut DescriptorEncoder,
    (name, help): (&str, &str),
    bounds_us: &[u64],
    histograms: impl Iterator<Item = (Labels, u64, Vec<u64>)>,
) -> fmt::Result {
    let mut family = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
    let bounds = bounds_us.iter().map(|bound_us| *bound_us as f64 / 1e6).chain([f64::INFINITY]);
    for (labels, total_us, counts) in histograms {
        let (sum, count) = (total_us as f64 / 1e6, counts.iter().sum());
        if count > 0 {
            let buckets = Vec::from_iter(bounds.clone().zip(counts));
            let mut series = family.encode_family(&labels)?;
            series.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
        }
    }
    Ok(())
}

fn encode_table<'a, T: 'a>(
    encoder: &mut DescriptorEncoder,
    metrics: &[Metric<T>],
    items: impl IntoIterator<Item = (Labels, &'a T)>,
) -> fmt::Result {
    let items = Vec::from_iter(items);
    for (name, help, kind, get_value) in metrics {
        let mut family = encoder.encode_descriptor(name, help, None, *kind)?;
        for (labels, item) in &items {
            let mut series = family.encode_family(labels)?;
            match kind {
                MetricType::Counter => {
                    series.encode_counter::<NoLabelSet, _, u64>(&get_value(item), None)?
                }
                _ => series.encode_gauge(&i64::try_from(get_value(item)).unwrap_or(i64::MAX))?,
            }
        }
    }
    Ok(())
}

/// The count of each exported bucket.
fn merge_latency_buckets(counts: &[u64]) -> Vec<u64> {
    let mut buckets = vec![0; LATENCY_BOUND_EXPONENTS.len() + 1];
    for (index, count) in counts.iter().enumerate() {
        buckets[LATENCY_BOUND_EXPONENTS.partition_point(|exponent| *exponent < index)] += count;
    }
    buckets
}
