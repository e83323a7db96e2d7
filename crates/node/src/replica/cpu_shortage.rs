//! Detects that this node lacks CPU time, which controllers must not take for a fault of its link.
//!
//! A hypervisor can withhold the time, or other threads can take it. See journal/cpu-shortage.md.

use std::convert::Infallible;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use pipevol_api::NodeAgent;
use pipevol_io::{StageRegistry, StageWindow};
use pipevol_protocol::{CpuShortage, Stage};
use pipevol_replication::CpuMeter;
use tokio::task::JoinSet;

use crate::stage_reporter::start_stage_reporter;
use crate::ticks::sleep_until_tick;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// The queues that a shortage leaves have drained after this time.
const HOLD_DURATION: Duration = Duration::from_millis(1250);
/// Of the time for which the machine's cores had work.
const MIN_STOLEN_PERCENT: u64 = 20;
/// A nearly idle VM loses a large share, because each wake-up of a core counts as stolen. A tick has 10 ms.
const MIN_STOLEN_TICK_COUNT: u64 = 10;
/// Of all time. With more, the machine's queues drain between the pauses.
const MAX_SATURATED_IDLE_PERCENT: u64 = 20;
/// Of the event loops' timers. One pause of the process must not decide it, so each delay has a cap.
const MAX_MEAN_TIMER_DELAY: Duration = Duration::from_millis(1);
const MAX_COUNTED_TIMER_DELAY: Duration = Duration::from_millis(4);
const MIN_TIMER_COUNT: u64 = 100;

/// The totals of all cores since the boot.
#[derive(Clone, Copy)]
struct CpuTicks {
    busy: u64,
    stolen: u64,
    idle: u64,
}

impl CpuTicks {
    /// `line` is the first of `/proc/stat`.
    fn parse(line: &str) -> Option<Self> {
        let fields = line.split_whitespace().skip(1).map_while(|field| field.parse().ok());
        let [user, nice, system, idle, iowait, irq, softirq, stolen] =
            *Vec::<u64>::from_iter(fields).first_chunk()?;
        Some(Self { busy: user + nice + system + irq + softirq, stolen, idle: idle + iowait })
    }

    fn read() -> Option<Self> {
        Self::parse(&BufReader::new(File::open("/proc/stat").ok()?).lines().next()?.ok()?)
    }

    fn shows_shortage(self, previous: Self) -> bool {
        let stolen = self.stolen.saturating_sub(previous.stolen);
        let demanded = stolen + self.busy.saturating_sub(previous.busy);
        stolen >= MIN_STOLEN_TICK_COUNT && 100 * stolen >= MIN_STOLEN_PERCENT * demanded
    }

    fn shows_saturation(self, previous: Self) -> bool {
        let demanded = (self.busy + self.stolen).saturating_sub(previous.busy + previous.stolen);
        let idle = self.idle.saturating_sub(previous.idle);
        100 * idle < MAX_SATURATED_IDLE_PERCENT * (idle + demanded)
    }
}

fn are_timers_late(window: &StageWindow) -> bool {
    let (count, mean) = window.compute_capped_mean(Stage::LoopLag, MAX_COUNTED_TIMER_DELAY);
    count >= MIN_TIMER_COUNT && mean > MAX_MEAN_TIMER_DELAY
}

#[derive(Clone, Default)]
pub(super) struct CpuMonitor {
    pub meter: CpuMeter,
    has_late_timers: Arc<AtomicBool>,
}

impl CpuMonitor {
    /// Runs this monitor, and the reporter of the stages that it reads, until the result is dropped.
    pub fn start_reporters(
        &self,
        registry: &StageRegistry,
        agent: &NodeAgent,
    ) -> JoinSet<Infallible> {
        let has_late_timers = self.has_late_timers.clone();
        let mut tasks = start_stage_reporter(registry, agent, move |window| {
            has_late_timers.store(are_timers_late(window), Ordering::Relaxed)
        });
        tasks.spawn(self.clone().run_samples());
        tasks
    }

    async fn run_samples(self) -> Infallible {
        let (mut ticks, mut stolen_until, mut saturated_until) = (CpuTicks::read(), None, None);
        loop {
            sleep_until_tick(SAMPLE_INTERVAL).await;
            let (now, previous) = (Instant::now(), std::mem::replace(&mut ticks, CpuTicks::read()));
            if let Some((ticks, previous)) = ticks.zip(previous) {
                let hold_if = |is_shown: bool| is_shown.then_some(now + HOLD_DURATION);
                stolen_until = hold_if(ticks.shows_shortage(previous)).or(stolen_until);
                saturated_until = hold_if(ticks.shows_saturation(previous)).or(saturated_until);
            }
            let lacks_cpu =
                Some(now) < stolen_until || self.has_late_timers.load(Ordering::Relaxed);
            self.meter.set_shortage(match (lacks_cpu, Some(now) < saturated_until) {
                (false, _) => CpuShortage::None,
                (true, false) => CpuShortage::Intermittent,
                (true, true) => CpuShortage::Saturated,
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::StageScope;

    use super::*;

    #[test]
    fn shortage_needs_a_share_and_an_amount_of_stolen_time() {
        let previous = CpuTicks::parse("cpu  100 0 100 900 5 0 10 50 0 0").unwrap();
        for (line, expected) in [
            ("cpu  130 0 120 920 5 0 20 70 0 0", (true, false)),
            ("cpu  130 0 120 905 5 0 20 70 0 0", (true, true)),
            ("cpu  400 0 300 920 5 0 20 70 0 0", (false, true)),
            ("cpu  101 0 100 995 5 0 10 54 0 0", (false, false)),
        ] {
            let ticks = CpuTicks::parse(line).unwrap();
            assert_eq!(
                (ticks.shows_shortage(previous), ticks.shows_saturation(previous)),
                expected,
                "{line}"
            );
        }
        assert!(CpuTicks::parse("cpu  1 2 3").is_none() && CpuTicks::read().is_some());
    }

    #[test]
    fn one_pause_of_the_process_is_no_shortage() {
        for (late_count, delay_ms, expected) in [(45, 2000, false), (200, 3, true)] {
            let (registry, mut window) = (StageRegistry::default(), StageWindow::default());
            let recorder = registry.create_recorder(StageScope::default(), Stage::LoopLag);
            (0..300).for_each(|_| recorder.record_sample(Duration::from_micros(60)));
            (0..late_count).for_each(|_| recorder.record_sample(Duration::from_millis(delay_ms)));
            window.collect_interval(&registry);
            assert_eq!(are_timers_late(&window), expected);
        }
    }
}
