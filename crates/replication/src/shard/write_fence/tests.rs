use bytes::Bytes;

use super::history::{MAX_RECENT_WRITE_COUNT, REGION_BYTES};
use super::*;

const OLD: ClientId = ClientId(1);
const NEW: ClientId = ClientId(2);

/// Each event advances the clock by 1 µs. Both connections are proven open at the start.
struct Fixture {
    fence: WriteFence,
    now: Instant,
    proofs: BTreeMap<ClientId, OpenProof>,
}

impl Fixture {
    fn new() -> Self {
        let now = Instant::now();
        let proofs = [OLD, NEW].map(|client| (client, OpenProof { open_at: now, is_final: false }));
        Self { fence: WriteFence::default(), now, proofs: proofs.into() }
    }

    fn advance_clock(&mut self) -> Instant {
        self.now += Duration::from_micros(1);
        self.now
    }

    fn set_proof(&mut self, client: ClientId, proof: OpenProof) {
        self.proofs.insert(client, proof);
        self.fence.handle_proof(client, proof);
    }

    fn prove_open(&mut self, client: ClientId) {
        let open_at = self.advance_clock();
        self.set_proof(client, OpenProof { open_at, is_final: false });
    }

    fn close_connection(&mut self, client: ClientId) {
        self.set_proof(client, OpenProof { is_final: true, ..self.proofs[&client] });
    }

    fn receive_change(&mut self, client: ClientId, change: Change) -> QueuedChange {
        let (export, request, part_index) = Default::default();
        let requester = Requester { client, export, request, part_index, deadline: self.now };
        let (proof, sent_before) = (self.proofs[&client], self.advance_clock());
        QueuedChange {
            requester,
            change,
            is_durable: false,
            proof,
            sent_before,
            forwarded: None,
            release: None,
        }
    }

    fn check_change(&mut self, queued: QueuedChange) -> Verdict {
        let now = self.advance_clock();
        self.fence.check_change(now, queued)
    }

    fn try_admit(&mut self, client: ClientId, change: Change) -> bool {
        let queued = self.receive_change(client, change);
        matches!(self.check_change(queued), Verdict::Admitted(_))
    }

    fn check_released(&mut self) -> Option<Verdict> {
        self.fence.poll_released(self.now).map(|queued| self.check_change(queued))
    }

    /// Returns the clients of the released changes that are admitted.
    fn admit_released(&mut self) -> Vec<ClientId> {
        let get_client = |verdict| match verdict {
            Verdict::Admitted(queued) => Some(queued.requester.client),
            _ => None,
        };
        std::iter::from_fn(|| self.check_released()).filter_map(get_client).collect()
    }

    fn fill_history(&mut self, client: ClientId, blocks: BlockRange) {
        for _ in 0..=MAX_RECENT_WRITE_COUNT {
            assert!(self.try_admit(client, build_trim(blocks.clone())));
        }
    }
}

fn build_trim(blocks: BlockRange) -> Change {
    Change::Whole(Mutation::Trim(blocks))
}

#[test]
fn only_an_overlap_since_the_proof_needs_a_new_proof() {
    let mut fixture = Fixture::new();
    assert!(fixture.try_admit(NEW, build_trim(4..6)));
    assert!(fixture.try_admit(NEW, build_trim(4..6)));
    assert!(fixture.try_admit(OLD, build_trim(0..4)));
    assert!(!fixture.try_admit(OLD, build_trim(5..9)));
    assert_eq!(fixture.admit_released(), []);
    fixture.prove_open(OLD);
    assert_eq!(fixture.admit_released(), [OLD]);
}

#[test]
fn overlapping_changes_leave_in_order_after_one_proof_of_each_connection() {
    let mut fixture = Fixture::new();
    assert!(fixture.try_admit(NEW, build_trim(0..1)));
    for (client, blocks) in [(OLD, 0..9), (NEW, 8..9), (OLD, 8..9), (NEW, 7..9)] {
        assert!(!fixture.try_admit(client, build_trim(blocks)));
    }
    fixture.prove_open(NEW);
    assert_eq!(fixture.admit_released(), []);
    fixture.prove_open(OLD);
    assert_eq!(fixture.admit_released(), [OLD, NEW, OLD, NEW]);
}

#[test]
fn closed_connection_writes_only_the_blocks_without_a_later_write() {
    let mut fixture = Fixture::new();
    assert!(fixture.try_admit(NEW, build_trim(4..6)));
    assert!(!fixture.try_admit(OLD, build_trim(0..9)));
    fixture.close_connection(OLD);
    let Some(Verdict::Superseded(_, remainder)) = fixture.check_released() else {
        panic!("expected the write to be superseded");
    };
    assert_eq!(remainder, [Mutation::Trim(0..4), Mutation::Trim(6..9)]);
}

#[test]
fn write_that_was_sent_before_the_proof_and_admitted_after_it_is_no_conflict() {
    let mut fixture = Fixture::new();
    let queued = fixture.receive_change(OLD, build_trim(0..1));
    fixture.prove_open(NEW);
    fixture.close_connection(NEW);
    assert!(matches!(fixture.check_change(queued), Verdict::Admitted(_)));
    assert!(fixture.try_admit(NEW, build_trim(0..1)));
}

#[test]
fn write_that_left_the_recent_history_conflicts_with_its_region() {
    let mut fixture = Fixture::new();
    assert!(fixture.try_admit(NEW, build_trim(0..1)));
    fixture.fill_history(NEW, 1..2);
    assert!(!fixture.try_admit(OLD, build_trim(0..1)));
    let block = REGION_BYTES / BLOCK_BYTES;
    assert!(fixture.try_admit(OLD, build_trim(block..block + 1)));
}

#[test]
fn proof_from_before_the_first_takeover_is_not_enough() {
    let mut fixture = Fixture::new();
    fixture.fence.start_serving(fixture.now);
    assert!(!fixture.try_admit(OLD, build_trim(0..1)));
}

#[test]
fn slow_proof_is_outdated_only_by_an_overlapping_write() {
    for (blocks, expected) in [(1..2, &[OLD][..]), (0..1, &[])] {
        let mut fixture = Fixture::new();
        assert!(fixture.try_admit(NEW, build_trim(0..1)));
        assert!(!fixture.try_admit(OLD, build_trim(0..1)));
        let proof = OpenProof { open_at: fixture.advance_clock(), is_final: false };
        fixture.now += PRIORITY_DURATION;
        assert!(fixture.try_admit(NEW, build_trim(blocks)));
        fixture.fill_history(NEW, 1..2);
        fixture.set_proof(OLD, proof);
        assert_eq!(fixture.admit_released(), expected);
    }
}

#[test]
fn released_partial_write_keeps_its_priority_until_it_is_sequenced() {
    let mut fixture = Fixture::new();
    assert!(fixture.try_admit(NEW, build_trim(0..1)));
    let partial = Change::Partial {
        block: 0,
        offset: 9,
        bytes: Bytes::from_static(&[1]),
        is_trim_edge: false,
    };
    assert!(!fixture.try_admit(OLD, partial));
    assert!(!fixture.try_admit(NEW, build_trim(0..1)));
    fixture.prove_open(OLD);
    fixture.prove_open(NEW);
    assert_eq!(fixture.admit_released(), [OLD]);
    fixture.fence.handle_mutation(0..1);
    assert_eq!(fixture.admit_released(), [NEW]);
}

#[test]
fn connection_with_an_overdue_proof_delays_no_write_until_it_answers() {
    let mut fixture = Fixture::new();
    assert!(fixture.try_admit(NEW, build_trim(0..1)));
    assert!(!fixture.try_admit(OLD, build_trim(0..1)));
    fixture.now += PRIORITY_DURATION;
    for has_timed_out in [false, true] {
        fixture.fence.retain_changes(|_| !has_timed_out);
        assert!(!fixture.try_admit(OLD, build_trim(0..1)));
        assert!(fixture.try_admit(NEW, build_trim(0..1)));
    }
    fixture.prove_open(OLD);
    assert_eq!(fixture.admit_released(), [OLD]);

    assert!(fixture.try_admit(NEW, build_trim(1..2)));
    assert!(!fixture.try_admit(OLD, build_trim(1..2)));
    assert!(!fixture.try_admit(NEW, build_trim(1..2)));
}

#[test]
fn merge_without_a_waiter_starts_no_pass_over_the_held_changes() {
    let mut fixture = Fixture::new();
    assert!(fixture.try_admit(NEW, build_trim(0..1)));
    for _ in 0..3 {
        let bytes = Bytes::from_static(&[1; 512]);
        let change = Change::Partial { block: 0, offset: 0, bytes, is_trim_edge: false };
        assert!(!fixture.try_admit(OLD, change));
    }
    fixture.prove_open(OLD);
    for _ in 0..3 {
        assert!(matches!(fixture.check_released(), Some(Verdict::Admitted(_))));
        fixture.fence.handle_mutation(0..1);
        assert!(!fixture.fence.are_candidates_outdated);
    }
}

/// With a pass over the held changes for each change, this load needs minutes.
#[test]
fn deep_queue_of_sectors_and_blocks_is_released_in_order_without_quadratic_work() {
    const CHANGE_COUNT: u32 = 100_000;
    const BLOCK_COUNT: u64 = 4;
    let mut fixture = Fixture::new();
    let deadline = Instant::now() + Duration::from_secs(20);
    assert!(fixture.try_admit(NEW, build_trim(0..BLOCK_COUNT)));
    for index in 0..CHANGE_COUNT {
        let block = u64::from(index / 2) % BLOCK_COUNT;
        let (offset, bytes) = ((index as usize / 8 % 8 * 512) as _, Bytes::from_static(&[1; 512]));
        let change = match index % 2 {
            0 => Change::Partial { block, offset, bytes, is_trim_edge: false },
            _ => build_trim(block..block + 1),
        };
        let mut queued = fixture.receive_change(OLD, change);
        queued.requester.part_index = index;
        assert!(matches!(fixture.check_change(queued), Verdict::NeedsProof(..)));
        assert!(Instant::now() < deadline, "only {index} changes were held in time");
    }
    fixture.prove_open(OLD);
    let mut last_indexes = [None; BLOCK_COUNT as usize];
    let mut merging_blocks = Vec::new();
    for count in 0..CHANGE_COUNT {
        let verdict = fixture.check_released().or_else(|| {
            merging_blocks
                .drain(..)
                .for_each(|block| fixture.fence.handle_mutation(block..block + 1));
            fixture.check_released()
        });
        let Some(Verdict::Admitted(queued)) = verdict else {
            panic!("only {count} changes were admitted");
        };
        let block = queued.get_byte_range().start / BLOCK_BYTES;
        let index = Some(queued.requester.part_index);
        assert!(std::mem::replace(&mut last_indexes[block as usize], index) < index);
        assert!(!merging_blocks.contains(&block), "a write of block {block} has passed its merge");
        if matches!(queued.change, Change::Partial { .. }) {
            merging_blocks.push(block);
        }
        assert!(Instant::now() < deadline, "only {count} changes were released in time");
    }
    assert!(!fixture.fence.has_waiting_change());
}

/// Open: see journal/bugs/long-trim-slows-held-writes.md.
#[test]
#[should_panic(expected = "a long held trim slows the other writes")]
fn long_held_trim_does_not_slow_writes_beside_it() {
    const BLOCK_COUNT: u64 = 2048;
    let measure_writes = |trim_blocks: u64| {
        let mut fixture = Fixture::new();
        let trim_range = 2 * BLOCK_COUNT..2 * BLOCK_COUNT + trim_blocks;
        assert!(fixture.try_admit(NEW, build_trim(0..trim_range.end)));
        assert!(!fixture.try_admit(OLD, build_trim(trim_range)));
        let started_at = Instant::now();
        for block in 0..BLOCK_COUNT {
            assert!(!fixture.try_admit(OLD, build_trim(block..block + 1)));
        }
        started_at.elapsed()
    };
    // The shortest of several runs excludes the delays of a busy host.
    let short_duration = (0..20).map(|_| measure_writes(1)).min().unwrap();
    let long_duration = measure_writes(BLOCK_COUNT);
    assert!(
        long_duration < 5 * short_duration,
        "a long held trim slows the other writes: {long_duration:?} against {short_duration:?}"
    );
}
