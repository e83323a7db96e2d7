//! Measures a store's own CPU time and its disk requests on a full volume in steady state.
//! Metadata goes to a `MemoryDisk`. Block data is counted and discarded, so no answer is checked.
//! In the phase `slow`, the device completes a fifth fewer data requests than the steady state needs.
//!
//! Usage: `store_cost SIZE_MIB BUDGET_MIB SPARE_MIB LENDABLE_MIB uniform|zipf WRITES`

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use pipevol_protocol::*;
use pipevol_store::disk::{
    DiskOperation, DiskOutput, DiskRequest, DiskRequestId, DiskResult, FileKind,
};
use pipevol_store::memory_disk::MemoryDisk;
use pipevol_store::{IndexCache, Store, StoreEvent, StoreOptions, StoreTuning};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};

const KEY: ShardKey = ShardKey { volume: VolumeId(1), shard: ShardIndex(0) };
const BATCH_LENGTH: u64 = 64;
/// The virtual time between two batches, for 200,000 requests per second.
const BATCH_INTERVAL: Duration = Duration::from_micros(5 * BATCH_LENGTH);
/// In a replica, copies of block data evict the store's structures from the CPU caches.
const EVICTION_BUFFER_BYTES: usize = 64 << 20;
const EVICTED_BYTES_PER_BATCH: usize = 2 * BATCH_LENGTH as usize * BLOCK_SIZE;
static ZEROS: [u8; 1 << 20] = [0; 1 << 20];

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

#[derive(Default)]
struct Totals {
    store_time: Duration,
    call_count: u64,
    slow_call_count: u64,
    longest_call: Duration,
    peak_used_bytes: u64,
    peak_backlog_count: u64,
    /// Requests and bytes, indexed by `FileKind`.
    writes: [(u64, u64); 4],
    reads: [(u64, u64); 4],
}

struct Bench {
    store: Store,
    disk: MemoryDisk,
    now: Instant,
    last_sequence: Sequence,
    totals: Totals,
    eviction_buffer: Vec<u8>,
    eviction_offset: usize,
    /// The time of a slow device for one run of slots, and its requests with their completion times.
    run_duration: Duration,
    device_queue: VecDeque<(Instant, DiskRequestId)>,
}

impl Bench {
    fn time_calls<T>(&mut self, calls: impl FnOnce(&mut Store, Instant) -> T) -> T {
        let start = get_thread_cpu_time();
        let output = calls(&mut self.store, self.now);
        let (elapsed, totals) = (get_thread_cpu_time() - start, &mut self.totals);
        totals.store_time += elapsed;
        totals.call_count += 1;
        totals.slow_call_count += u64::from(elapsed > Duration::from_micros(200));
        totals.longest_call = totals.longest_call.max(elapsed);
        output
    }

    fn execute_request(&mut self, request: DiskRequest) -> DiskResult {
        let (file, counter, (run_count, length)) = match &request.operation {
            DiskOperation::Read { file, length, .. } => {
                (file, Some(&mut self.totals.reads), (1, *length))
            }
            DiskOperation::Write { file, .. } | DiskOperation::WriteRuns { file, .. } => {
                let run_count = request.operation.list_writes().len();
                let counts = (run_count, request.operation.count_written_bytes());
                (file, Some(&mut self.totals.writes), counts)
            }
            DiskOperation::Sync { file } => (file, None, (0, 0)),
            _ => return self.disk.execute_request(KEY.shard, request),
        };
        if let Some(counter) = counter {
            counter[file.kind as usize].0 += run_count as u64;
            counter[file.kind as usize].1 += length as u64;
        }
        match (file.kind, &request.operation) {
            (FileKind::Segment, DiskOperation::Read { .. }) => {
                Ok(DiskOutput::Data(ZEROS[..length].into()))
            }
            (FileKind::Segment, _) => Ok(DiskOutput::Done),
            _ => self.disk.execute_request(KEY.shard, request),
        }
    }

    /// Returns `None` if the request waits for the slow device.
    fn start_request(&mut self, request: DiskRequest) -> Option<(DiskRequestId, DiskResult)> {
        let id = request.id;
        if let DiskOperation::WriteRuns { runs, .. } = &request.operation
            && !self.run_duration.is_zero()
        {
            let start = self.device_queue.back().map_or(self.now, |last| last.0.max(self.now));
            let duration = self.run_duration * runs.get_ranges().len() as u32;
            self.device_queue.push_back((start + duration, id));
            return self.execute_request(request).err().map(|error| (id, Err(error)));
        }
        Some((id, self.execute_request(request)))
    }

    /// One turn of an event loop. Returns whether more work is ready.
    fn run_turn(&mut self) -> bool {
        loop {
            let requests: Vec<_> = self.time_calls(|store, now| {
                while let Some(event) = store.poll_event() {
                    assert!(!matches!(event, StoreEvent::Failed(_)), "{event:?}");
                }
                std::iter::from_fn(|| store.poll_disk_request(now)).collect()
            });
            let (now, mut results) = (self.now, Vec::new());
            while let Some((_, id)) = self.device_queue.pop_front_if(|(end, _)| *end <= now) {
                results.push((id, Ok(DiskOutput::Done)));
            }
            if requests.is_empty() && results.is_empty() {
                break;
            }
            results.extend(requests.into_iter().filter_map(|request| self.start_request(request)));
            self.time_calls(|store, now| {
                results
                    .into_iter()
                    .for_each(|(id, result)| store.handle_disk_completion(now, id, result));
            });
        }
        let used_bytes = self.store.get_progress().space.used_bytes;
        self.totals.peak_used_bytes = self.totals.peak_used_bytes.max(used_bytes);
        let backlog_count = self.last_sequence.0 - self.store.get_progress().held.sequence.0;
        self.totals.peak_backlog_count = self.totals.peak_backlog_count.max(backlog_count);
        let is_due = self.store.poll_timeout().is_some_and(|timeout| timeout <= self.now);
        if is_due {
            self.time_calls(Store::handle_timeout);
        }
        is_due
    }

    fn evict_cpu_caches(&mut self) {
        let bytes = &mut self.eviction_buffer[self.eviction_offset..][..EVICTED_BYTES_PER_BATCH];
        bytes.iter_mut().step_by(64).for_each(|byte| *byte = byte.wrapping_add(1));
        self.eviction_offset = (self.eviction_offset + bytes.len()) % EVICTION_BUFFER_BYTES;
    }

    /// Background work finishes before the next batch, as it does below saturation.
    fn send_batch(&mut self, requests: Vec<StoreRequest>) {
        self.now += BATCH_INTERVAL;
        self.evict_cpu_caches();
        self.time_calls(|store, now| {
            requests.into_iter().for_each(|request| store.handle_request(now, request))
        });
        while self.run_turn() {}
    }

    fn write_blocks(&mut self, first_blocks: impl Iterator<Item = BlockIndex>, data: &BlockData) {
        let mutations: Vec<_> = first_blocks
            .map(|first_block| Mutation::Write { first_block, data: data.clone() })
            .collect();
        let first_sequence = self.last_sequence.successor();
        self.last_sequence.0 += mutations.len() as u64;
        self.send_batch(vec![StoreRequest::Mutate { first_sequence, mutations }]);
    }

    fn wait_until_idle(&mut self) {
        while let Some(timeout) = self.store.poll_timeout() {
            self.now = self.now.max(timeout);
            while self.run_turn() {}
        }
    }

    fn print_totals(&mut self, phase: &str, request_count: u64, block_count: u64) {
        let totals = std::mem::take(&mut self.totals);
        let [.., index_reads, data_reads] = totals.reads;
        let [manifest_writes, log_writes, index_writes, data_writes] = totals.writes;
        let divide =
            |bytes: u64, count: u64| bytes as f64 / (count.max(1) * BLOCK_SIZE as u64) as f64;
        println!(
            "{phase:6} run {:5.2}  data written {:.2} read {:.2}  metadata written {:.3}  index reads {:.3}  \
             space {:.3}  backlog {}  {:4} ns  calls over 200 us {}/{} longest {:.0?}",
            divide(data_writes.1, data_writes.0),
            divide(data_writes.1, request_count),
            divide(data_reads.1, request_count),
            divide(manifest_writes.1 + log_writes.1 + index_writes.1, request_count),
            index_reads.0 as f64 / request_count as f64,
            divide(totals.peak_used_bytes, block_count),
            totals.peak_backlog_count,
            totals.store_time.as_nanos() / u128::from(request_count),
            totals.slow_call_count,
            totals.call_count,
            totals.longest_call,
        );
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [size_mib, budget_mib, spare_mib, lendable_mib, distribution, write_count] = &arguments[..]
    else {
        return Err(
            "expected SIZE_MIB BUDGET_MIB SPARE_MIB LENDABLE_MIB DISTRIBUTION WRITES".into()
        );
    };
    let (block_count, write_count) = (size_mib.parse::<u64>()? * 256, write_count.parse::<u64>()?);
    let (mut tuning, unlent_bytes) = (StoreTuning::default().with_journal(false), 1 << 50);
    tuning.unlent_bytes = Some(unlent_bytes);
    tuning.spare_slots = spare_mib.parse::<u64>()? * 256;
    let choose_block: fn(&mut SmallRng, u64) -> BlockIndex = match distribution.as_str() {
        "uniform" => |random, count| random.random_range(0..count),
        // A log-uniform rank approximates an exponent of 1. The prime scatters the ranks.
        "zipf" => {
            |random, count| (count as f64).powf(random.random()) as u64 * 2_654_435_761 % count
        }
        _ => return Err(format!("unknown distribution {distribution}").into()),
    };
    let (cache, now) = (IndexCache::new(budget_mib.parse::<u64>()? << 20), Instant::now());
    let space_budget = pipevol_store::SpaceBudget::default();
    space_budget.start_measurement().record_result(
        unlent_bytes + ((size_mib.parse::<u64>()? + lendable_mib.parse::<u64>()?) << 20),
    );
    let store = Store::open(
        StoreOptions {
            key: KEY,
            tuning,
            cache,
            maintenance_budget: Default::default(),
            space_budget,
            discards_damaged: false,
            accepts_loss: false,
            random_seed: 1,
            staging_ring: None,
            witness: None,
        },
        now,
    );
    let (disk, last_sequence, totals, eviction_offset) = Default::default();
    let eviction_buffer = vec![1; EVICTION_BUFFER_BYTES];
    let mut bench = Bench {
        store,
        disk,
        now,
        last_sequence,
        totals,
        eviction_buffer,
        eviction_offset,
        run_duration: Duration::ZERO,
        device_queue: VecDeque::new(),
    };
    let mut random = SmallRng::seed_from_u64(1);

    while bench.run_turn() {}
    let stripe = BlockData::new(ZEROS[..].into());
    for first_block in (0..block_count).step_by(256) {
        bench.write_blocks([first_block].into_iter(), &stripe);
    }
    bench.print_totals("fill", block_count, block_count);
    let phases =
        [("warmup", 1), ("steady", 1), ("slow", 4), ("slow", 4), ("after", 4), ("burst", 16)];
    let mut steady_run_count = 1;
    for (phase, write_count) in phases.map(|(phase, divisor)| (phase, write_count / divisor)) {
        let steady_duration = BATCH_INTERVAL * (4 * write_count / BATCH_LENGTH) as u32;
        bench.run_duration = match phase {
            "slow" => steady_duration * 5 / 4 / steady_run_count,
            _ => Duration::ZERO,
        };
        if phase == "burst" {
            bench.wait_until_idle();
            bench.print_totals("idle", block_count, block_count);
        }
        for _ in 0..write_count / BATCH_LENGTH {
            let blocks = (0..BATCH_LENGTH).map(|_| choose_block(&mut random, block_count));
            bench.write_blocks(blocks, &stripe.slice_block(0));
        }
        if phase == "steady" {
            steady_run_count = bench.totals.writes[FileKind::Segment as usize].0 as u32;
        }
        bench.print_totals(phase, write_count, block_count);
    }
    let read_count = 1 << 17;
    for _ in 0..read_count / BATCH_LENGTH {
        let blocks = (0..BATCH_LENGTH).map(|_| choose_block(&mut random, block_count));
        let to_read =
            |block| StoreRequest::Read { tag: Tag(0), view: View::Head, range: block..block + 1 };
        bench.send_batch(blocks.map(to_read).collect());
    }
    bench.print_totals("read", read_count, block_count);
    Ok(())
}
