//! Runs seeds: rounds of random faults, commands and requests, and then the recovery.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::time::Duration;

use pipevol_protocol::VolumeId;
use rand::{Rng, SeedableRng};

use crate::checkers::{CheckResult, CheckerKind, Violation, progress};
use crate::environment::Time;
use crate::fault_injector::{FaultInjector, FaultKind};
use crate::planner::CommandPlanner;
use crate::random::{Random, RandomExt};
use crate::recorder::{PathCounts, TraceSink, record_events};
use crate::simulation::Simulation;
use crate::swarm::RunConfig;

const MAX_BURST_REQUEST_COUNT: u64 = 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeedReport {
    pub violation: Option<Violation>,
    pub virtual_time: Time,
    pub event_count: u64,
    pub successful_request_count: u64,
    pub path_counts: PathCounts,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct PathStatistics {
    pub seed_count: u64,
    pub total_count: u64,
}

#[derive(Debug, Default)]
pub struct Summary {
    pub seed_count: u64,
    pub violations: BTreeMap<u64, Violation>,
    pub virtual_time: Time,
    pub event_count: u64,
    pub successful_request_count: u64,
    pub paths: BTreeMap<String, PathStatistics>,
}

impl Summary {
    fn add_report(&mut self, seed: u64, report: SeedReport) {
        self.seed_count += 1;
        self.violations.extend(report.violation.map(|violation| (seed, violation)));
        self.virtual_time += report.virtual_time;
        self.event_count += report.event_count;
        self.successful_request_count += report.successful_request_count;
        for (path, count) in report.path_counts {
            let statistics = self.paths.entry(path).or_default();
            statistics.seed_count += 1;
            statistics.total_count += count;
        }
    }
}

/// Runs `seeds` in ascending order. No further seed starts once `should_continue`, which receives
/// each finished seed, has returned false.
pub fn run_seeds(
    seeds: Range<u64>,
    thread_count: usize,
    should_continue: impl Fn(u64, &Summary) -> bool + Sync,
) -> Summary {
    let state = Mutex::new((seeds, Summary::default()));
    let lock_state = || state.lock().expect("run_seed catches panics");
    let take_seed = || lock_state().0.next();
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let report = run_seed(seed, None);
                    let (seeds, summary) = &mut *lock_state();
                    summary.add_report(seed, report);
                    if !should_continue(seed, summary) {
                        seeds.start = seeds.end;
                    }
                }
            });
        }
    });
    std::mem::take(&mut lock_state().1)
}

/// The same `seed` gives the same run, as long as the code is the same.
pub fn run_seed(seed: u64, trace: Option<TraceSink>) -> SeedReport {
    let ((simulation, result), path_counts) = record_events(trace, || {
        let mut random = Random::seed_from_u64(seed);
        let mut config = RunConfig::generate(&mut random);
        config.volume.is_encrypted = seed % 4 == 1 && config.cluster.old_nodes.0.is_empty();
        tracing::trace!("{:?} {:?} {:?}", config.volume, config.faults, config.command_kinds);
        tracing::trace!("{:?}", config.cluster);
        let mut simulation = Simulation::start(config.cluster.clone(), config.workload);
        let result =
            catch_unwind(AssertUnwindSafe(|| run_simulation(&mut simulation, config, random)));
        (simulation, result)
    });
    let result = result.unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<&str>().map(|text| text.to_string());
        CheckerKind::Panic
            .report_violation(text.or(panic.downcast_ref().cloned()).unwrap_or_default())
    });
    let completions = simulation.cluster.list_completions().iter();
    SeedReport {
        violation: result.err(),
        virtual_time: simulation.cluster.get_time(),
        event_count: simulation.cluster.get_step_count(),
        successful_request_count: completions.filter(|completion| completion.result.is_ok()).count()
            as u64,
        path_counts,
    }
}

fn run_simulation(
    simulation: &mut Simulation,
    config: RunConfig,
    mut random: Random,
) -> CheckResult {
    simulation.create_volume(VolumeId(1), config.volume)?;
    let has_one_faulty_node = config.faults.only_node.is_some();
    simulation.cluster.set_errors_forbidden(has_one_faulty_node);
    let fills_disks = config.faults.kinds.contains(&FaultKind::ClusterFullDisks);
    let mut planner = CommandPlanner::new(config.command_kinds, random.fork_generator());
    let mut injector =
        FaultInjector::start(config.faults, random.fork_generator(), &mut simulation.cluster);
    let request_latency = config.cluster.network_latency + config.cluster.disk_latency;
    for _ in 0..config.round_count {
        if random.random_ratio(1, 3) {
            planner.start_command(simulation);
        }
        if simulation.workload.remaining_count < MAX_BURST_REQUEST_COUNT {
            simulation.workload.add_requests(random.random_range(0..=MAX_BURST_REQUEST_COUNT));
        }
        simulation.workload.read_through_deposed_controllers(&mut simulation.cluster);
        if random.random_ratio(1, 2) {
            simulation
                .run_for(random.sample_log_uniform(request_latency / 4, request_latency * 30))?;
            injector.inject_fault(simulation)?;
        }
        let interval =
            random.sample_log_uniform(config.max_round_interval / 500, config.max_round_interval);
        wait_for_next_round(simulation, &mut injector, &mut random, interval)?;
    }
    if has_one_faulty_node {
        simulation.wait_for_replies()?;
    }
    tracing::trace!("fault: all faults end");
    injector.stop_injection(&mut simulation.cluster);
    planner
        .take_uncordon_request()
        .into_iter()
        .for_each(|request| simulation.start_admin_request(request));
    simulation.may_salvage = true;
    match simulation.check_recovery().and_then(|()| simulation.check_all_diffs()) {
        Err(Violation { checker: CheckerKind::Progress, .. }) if simulation.has_aborted_wait => {
            tracing::debug!("faults destroyed every copy of a volume");
            progress::check_surviving_volumes(simulation)
        }
        Ok(()) if fills_disks && random.random_ratio(1, 3) => {
            let mut nodes = simulation.cluster.list_nodes();
            nodes.retain(|_| random.random_ratio(1, 3));
            simulation.cluster.get_checkers().faults_end_at = Time::MAX;
            progress::check_reads_from_full_disks(simulation, &nodes)
        }
        result => result,
    }
}

/// Rebuilds, joins and takeovers last only milliseconds. A round therefore often starts early, when
/// one of them starts or a fault ends, so that the next requests and faults overlap it.
fn wait_for_next_round(
    simulation: &mut Simulation,
    injector: &mut FaultInjector,
    random: &mut Random,
    interval: Duration,
) -> CheckResult {
    let deadline = simulation.cluster.get_time() + interval;
    while simulation.cluster.get_time() < deadline {
        let (repair_at, transition_count) =
            (injector.poll_timeout(), simulation.cluster.get_transition_count());
        simulation.run_step(deadline.min(repair_at))?;
        let is_repair_due = repair_at <= simulation.cluster.get_time();
        if is_repair_due {
            injector.handle_timeout(simulation)?;
        }
        if (is_repair_due || simulation.cluster.get_transition_count() > transition_count)
            && random.random_ratio(1, 4)
        {
            break;
        }
    }
    Ok(())
}
