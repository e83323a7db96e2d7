//! Derives the configuration of one run from its seed.
//!
//! Each seed enables only a subset of the faults and operations. A run with few of them repeats
//! each one often, and reaches states that a uniform mix almost never does.

use std::time::Duration;

use pipevol_api::ManagerPolicy;
use pipevol_replication::channels::DEFAULT_WINDOW_BYTES;
use pipevol_replication::{STRIPE_BYTES, ShardLimits};
use pipevol_store::StoreTuning;
use rand::{Rng, SeedableRng};

use crate::cluster::{ChannelConfig, ClusterConfig, Transport};
use crate::fault_injector::{FaultConfig, FaultKind};
use crate::message::NodeId;
use crate::planner::CommandKind;
use crate::random::{Random, RandomExt};
use crate::releases::OldNodes;
use crate::simulation::VolumeConfig;
use crate::workload::WorkloadConfig;

/// A lasting drift must let heartbeats arrive in time. [`FaultKind::ClockRate`] goes far beyond it.
const MAX_CLOCK_DRIFT_PERCENT: u64 = 20;

#[derive(Debug)]
pub(crate) struct RunConfig {
    pub cluster: ClusterConfig,
    pub volume: VolumeConfig,
    pub workload: WorkloadConfig,
    pub faults: FaultConfig,
    pub command_kinds: Vec<CommandKind>,
    /// Each round starts some of: a fault, a command and a burst of requests.
    pub round_count: usize,
    pub max_round_interval: Duration,
}

impl RunConfig {
    pub fn generate(random: &mut Random) -> Self {
        // One faulty replica node must cause no client error, even if it never recovers.
        let only_node =
            random.random_ratio(1, 8).then(|| NodeId::Replica(random.random_range(0..3)));
        let shard_count = random.choose_value(&[1, 1, 2, 2, 2, 3, 4]);
        let mut volume = VolumeConfig {
            size_bytes: u64::from(shard_count).max(2) * STRIPE_BYTES,
            shard_count,
            ..VolumeConfig::default()
        };
        if only_node.is_none() {
            volume.replica_count = random.choose_value(&[1, 2, 2, 3, 3, 3, 3, 3, 3, 4]);
            volume.min_replica_count =
                random.choose_value(&[1, 1, 1, 1, 2, 2, 3]).min(volume.replica_count);
            volume.io_timeout =
                Duration::from_millis(random.choose_value(&[200, 2000, 8000, 30_000]));
        }
        let mut fault_kinds = choose_subset(random, FaultKind::ALL);
        let mut command_kinds = choose_subset(random, CommandKind::ALL);
        if only_node.is_some() {
            fault_kinds.retain(|kind| kind.affects_one_replica());
            command_kinds.retain(|kind| *kind != CommandKind::SetReplicaCount);
        }
        let cluster = generate_cluster(random, volume.replica_count.into());
        if only_node.is_none() && cluster.transport == Transport::UnixSocket {
            add_migrations(&mut fault_kinds, cluster.seed);
        }
        Self {
            cluster,
            volume,
            workload: generate_workload(random),
            faults: FaultConfig {
                kinds: fault_kinds,
                only_node,
                max_duration: Duration::from_millis(random.choose_value(&[100, 2000, 12_000])),
                may_destroy_last_copy: random.random_ratio(1, 4),
            },
            command_kinds,
            round_count: random.random_range(20..=70),
            max_round_interval: Duration::from_millis(random.choose_value(&[200, 2000, 4000])),
        }
    }
}

/// In one eligible run in two, about a quarter of the faults are migrations.
fn add_migrations(fault_kinds: &mut Vec<FaultKind>, seed: u64) {
    if Random::seed_from_u64(seed.rotate_left(1)).random() {
        fault_kinds.extend(std::iter::repeat_n(FaultKind::Migration, 1 + fault_kinds.len() / 3));
    }
}

fn choose_subset<T: Copy>(random: &mut Random, values: &[T]) -> Vec<T> {
    let probability = random.choose_value(&[0.15, 0.3, 0.5, 0.9]);
    values.iter().copied().filter(|_| random.random_bool(probability)).collect()
}

fn generate_cluster(random: &mut Random, replica_count: usize) -> ClusterConfig {
    let mut store_tuning =
        if random.random_ratio(1, 8) { StoreTuning::default() } else { StoreTuning::tiny() };
    let has_staging_rings = random.random_ratio(7, 8);
    store_tuning.uses_journal = random.random_ratio(3, 4);
    store_tuning.spare_slots = random.choose_value(&[4, 16, 64]);
    let seed: u64 = random.random();
    if seed.is_multiple_of(3) {
        store_tuning.writeback_window_blocks = 32;
    }
    let mut config = ClusterConfig {
        seed,
        has_staging_rings,
        added_staging_chunk_count: 0,
        resizes_staging_rings: seed.is_multiple_of(2),
        copy_fault_probability: [0.0, 0.0, 0.0, 0.02, 0.2][seed as usize % 5],
        controller_node_count: random.random_range(2..=3),
        replica_node_count: replica_count + random.choose_value(&[0, 0, 1, 2]),
        network_latency: Duration::from_micros(random.choose_value(&[20, 100, 1000])),
        thread_latency: Duration::from_micros(random.choose_value(&[0, 5, 100, 500])),
        disk_latency: Duration::from_micros(random.choose_value(&[10, 100, 1000])),
        transport: random.choose_value(&[Transport::UnixSocket, Transport::Tcp]),
        channels: ChannelConfig {
            open_probability: random.choose_value(&[0.0, 0.01, 0.1, 0.5]),
            leave_probability: random.choose_value(&[0.0, 0.002, 0.05]),
            use_probability: random.choose_value(&[0.2, 0.7, 1.0]),
            min_block_count: random.choose_value(&[0, 0, 1, 4]),
            window_bytes: random.choose_value(&[1, 16 << 10, DEFAULT_WINDOW_BYTES]),
        },
        max_clock_drift_percent: random.choose_value(&[0, MAX_CLOCK_DRIFT_PERCENT]),
        inspection_probability: random.choose_value(&[0.0, 0.02, 0.1]),
        index_cache_bytes: random.choose_value(&[0, 16 << 10, 16 << 20]),
        shard_limits: ShardLimits {
            max_retained_block_count: random.choose_value(&[1, 8, 64, 16384, 16384]),
            max_mutation_count: random.choose_value(&[2, 16, 4096]),
            max_block_count: random.choose_value(&[4, 64, 8192]),
            frame_block_count: random.choose_value(&[1, 4, 32]),
            max_target_lag_block_count: random.choose_value(&[8, 16384]),
            max_learner_lag_block_count: random.choose_value(&[8, 1 << 17, 1 << 17]),
            scan_entry_count: random.choose_value(&[8, 32, 2048]),
            copy_version_count: random.choose_value(&[1, 4, 64]),
            scrub_interval: Duration::from_millis(random.choose_value(&[100, 2000, 2000])),
        },
        store_tuning,
        manager_policy: ManagerPolicy {
            node_timeout_ms: random.choose_value(&[2000, 5000]),
            replacement_grace_ms: random.choose_value(&[0, 3000, 60_000]),
            max_rebuilds_per_node: random.choose_value(&[Some(1), None]),
            ..ManagerPolicy::default()
        },
        old_nodes: OldNodes::default(),
    };
    config.old_nodes = generate_old_nodes(&config);
    config
}

/// One run in four has mixed versions. The generator is separate, so that it shifts no other choice of the seed.
fn generate_old_nodes(config: &ClusterConfig) -> OldNodes {
    let mut random = Random::seed_from_u64(!config.seed);
    let probability =
        if random.random_ratio(1, 4) { random.choose_value(&[0.3, 0.7]) } else { 0.0 };
    let controllers = (0..config.controller_node_count).map(NodeId::Controller);
    let nodes = controllers.chain((0..config.replica_node_count).map(NodeId::Replica));
    let choose_start_count = |node| {
        random.random_bool(probability).then(|| (node, random.choose_value(&[1, 2, u32::MAX])))
    };
    OldNodes(nodes.filter_map(choose_start_count).collect())
}

fn generate_workload(random: &mut Random) -> WorkloadConfig {
    WorkloadConfig {
        queue_depth: random.choose_value(&[1, 4, 16, 128]),
        region_radius_blocks: random.choose_value(&[2, 6, 16]),
        max_request_blocks: random.choose_value(&[1, 3, 8]),
        hot_block_percent: random.choose_value(&[0, 10, 70]),
        unaligned_percent: random.choose_value(&[0, 20, 80]),
        force_unit_access_percent: random.choose_value(&[0, 0, 3, 20]),
        read_weight: random.choose_value(&[10, 30, 80]),
        write_weight: 50,
        trim_weight: random.choose_value(&[0, 5, 40]),
        flush_weight: random.choose_value(&[0, 2, 10]),
        block_status_weight: random.choose_value(&[0, 5]),
    }
}
