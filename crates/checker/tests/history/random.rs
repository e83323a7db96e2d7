//! Soundness against a correct reference disk, and completeness against exhaustive search.

use pipevol_checker::{Checker, OperationId, Request};
use pipevol_protocol::{Operation, OperationResult, Output, SnapshotId, View};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::{VOLUME, build_read_result};

const BLOCK_COUNT: usize = 3;

/// For each block, its durable version followed by all later ones.
struct ReferenceDisk(Vec<Vec<Vec<u8>>>);

impl ReferenceDisk {
    fn read_all(&self) -> Vec<u8> {
        self.0.iter().map(|versions| &versions.last().unwrap()[..]).collect::<Vec<_>>().concat()
    }

    fn sync_block(&mut self, block: usize) {
        let versions = &mut self.0[block];
        versions.drain(..versions.len() - 1);
    }

    fn write_data(&mut self, offset: usize, data: &[u8], is_durable: bool) {
        let mut content = self.read_all();
        content[offset..][..data.len()].copy_from_slice(data);
        for block in offset / 4096..(offset + data.len()).div_ceil(4096) {
            self.0[block].push(content[block * 4096..][..4096].to_vec());
            if is_durable {
                self.sync_block(block);
            }
        }
    }

    fn execute(&mut self, operation: Operation) -> OperationResult {
        match operation {
            Operation::Read { offset, length } => {
                return build_read_result(&self.read_all()[offset as usize..][..length as usize]);
            }
            Operation::Write { offset, data, is_durable } => {
                self.write_data(offset as usize, &data, is_durable);
            }
            Operation::Zero { offset, length, is_durable } => {
                self.write_data(offset as usize, &vec![0; length as usize], is_durable);
            }
            _ => (0..BLOCK_COUNT).for_each(|block| self.sync_block(block)),
        }
        Ok(Output::Done)
    }
}

fn generate_request(random: &mut SmallRng, alignment: u64) -> Request {
    let unit_count = BLOCK_COUNT as u64 * 4096 / alignment;
    let start = random.random_range(0..unit_count);
    let (offset, length) =
        (start * alignment, random.random_range(1..=unit_count - start) * alignment);
    let is_durable = random.random_ratio(1, 8);
    match random.random_range(0..16) {
        0 => Request::Flush,
        1..3 => Request::Zero { offset, length, is_durable },
        3..8 => Request::Write { offset, length, is_durable },
        _ => Request::Read { offset, length },
    }
}

fn remove_random<T>(items: &mut Vec<T>, random: &mut SmallRng) -> T {
    items.swap_remove(random.random_range(..items.len()))
}

struct SentOperation {
    id: OperationId,
    operation: Operation,
    /// The latest invocation before the operation was abandoned.
    abandoned_after: Option<OperationId>,
}

fn run_legal_history(seed: u64) -> Result<u64, pipevol_checker::Violation> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let alignment = *[512, 4096].choose(random).unwrap();
    let depth = random.random_range(1..12);
    let mut checker = Checker::default();
    let mut disk = ReferenceDisk(vec![vec![vec![0; 4096]]; BLOCK_COUNT]);
    let mut sent: Vec<SentOperation> = Vec::new();
    let mut last_id = OperationId(0);
    let mut replies = Vec::new();
    let (mut creation, mut cut) = (None, None);
    for _ in 0..600 {
        match random.random_range(0..100) {
            0..30 if sent.len() + replies.len() < depth => {
                let request = generate_request(random, alignment);
                let (id, operation) = checker.invoke(VOLUME, View::Head, request);
                sent.push(SentOperation { id, operation, abandoned_after: None });
                last_id = id;
            }
            30..58 if !sent.is_empty() => {
                let SentOperation { id, operation, abandoned_after } =
                    remove_random(&mut sent, random);
                if matches!(operation, Operation::Write { .. } | Operation::Zero { .. }) {
                    sent.retain(|other| other.abandoned_after.is_none_or(|last| id <= last));
                }
                let result = disk.execute(operation);
                replies.extend(abandoned_after.is_none().then_some((id, result)));
            }
            58..86 if !replies.is_empty() => {
                let (id, result) = remove_random(&mut replies, random);
                checker.complete(id, &result)?;
            }
            86..88 if !sent.is_empty() => {
                checker.abandon(sent[0].id);
                sent[0].abandoned_after.get_or_insert(last_id);
            }
            88 => {
                sent.retain(|other| other.abandoned_after.is_none());
                checker.settle_mutations(VOLUME);
            }
            89 => {
                checker.begin_power_loss(VOLUME);
                for versions in &mut disk.0 {
                    versions.truncate(random.random_range(1..=versions.len()));
                }
                let flushes = sent.extract_if(.., |other| other.operation == Operation::Flush);
                flushes.for_each(|flush| checker.abandon(flush.id));
            }
            90..95 => checker.end_power_loss(VOLUME),
            95.. => match (creation, cut.take()) {
                (None, _) => creation = Some(checker.begin_snapshot(VOLUME)),
                (Some(_), None) => cut = Some(disk.read_all()),
                (Some(id), Some(content)) => {
                    creation = None;
                    checker.end_snapshot(VOLUME, id, Some(SnapshotId(1)));
                    let request = Request::Read { offset: 0, length: content.len() as u64 };
                    let read = checker.invoke(VOLUME, View::Snapshot(SnapshotId(1)), request).0;
                    checker.complete(read, &build_read_result(&content))?;
                }
            },
            _ => {}
        }
    }
    Ok(checker.get_statistics().read_count)
}

#[test]
fn legal_concurrent_histories_pass() {
    let run = |seed| run_legal_history(seed).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    assert!((0..2000).map(run).sum::<u64>() > 50_000);
}

/// A read or write of one whole block. Value 0 is the initial content.
#[derive(Clone, Copy, Debug)]
struct Interval {
    start: usize,
    end: usize,
    is_write: bool,
    value: usize,
}

fn is_linearizable(remaining: &[Interval], current_value: usize) -> bool {
    remaining.is_empty()
        || remaining.iter().enumerate().any(|(index, next)| {
            let list_others = || [&remaining[..index], &remaining[index + 1..]].concat();
            (next.is_write || next.value == current_value)
                && remaining.iter().all(|other| other.end > next.start)
                && is_linearizable(&list_others(), next.value)
        })
}

#[test]
fn verdict_on_whole_block_histories_equals_exhaustive_search() {
    let mut verdict_counts = [0; 2];
    for seed in 0..10_000 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut checker = Checker::default();
        let mut contents = vec![vec![0; 4096]];
        let (mut outstanding, mut intervals, mut is_accepted) = (Vec::new(), Vec::new(), true);
        for time in 0..18 {
            let may_invoke = intervals.len() + outstanding.len() < 9;
            if may_invoke && random.random_ratio(2, 2 + outstanding.len() as u32) {
                let is_write = random.random();
                let request = match is_write {
                    true => Request::Write { offset: 0, length: 4096, is_durable: true },
                    false => Request::Read { offset: 0, length: 4096 },
                };
                let (id, operation) = checker.invoke(VOLUME, View::Head, request);
                outstanding.push((id, time, is_write, contents.len()));
                if let Operation::Write { data, .. } = operation {
                    contents.push(data.to_vec());
                }
                continue;
            }
            let (id, start, is_write, mut value) = remove_random(&mut outstanding, random);
            let mut result = Ok(Output::Done);
            if !is_write {
                value = random.random_range(contents.len().saturating_sub(3)..contents.len());
                result = build_read_result(&contents[value]);
            }
            is_accepted &= checker.complete(id, &result).is_ok();
            intervals.push(Interval { start, end: time, is_write, value });
        }
        assert_eq!(is_accepted, is_linearizable(&intervals, 0), "seed {seed}: {intervals:?}");
        verdict_counts[usize::from(is_accepted)] += 1;
    }
    assert!(verdict_counts.iter().all(|count| *count > 2000), "verdicts: {verdict_counts:?}");
}
