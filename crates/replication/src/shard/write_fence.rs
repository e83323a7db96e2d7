//! Keeps an abandoned write from replacing a later one.
//!
//! A client that closes a connection may send new writes on another. An old write can still be in a
//! queue, in a socket buffer or in the network. It is admitted only if its connection was open after
//! every overlapping write of another connection was admitted, because those were then sent before
//! any close. Otherwise it waits for such a proof.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use pipevol_protocol::{BlockRange, Mutation};

use super::log::get_range;
use crate::exchange::{Change, ClientId, OpenProof, Requester};
use crate::striping::BLOCK_BYTES;

/// A change with a proof from before this many others needs a new proof, whatever it overlaps.
const MAX_RECENT_WRITE_COUNT: usize = 4096;
/// For this long, a change that waits for its proof delays the later ones that overlap it. Each of
/// those would otherwise outdate the proof before it arrives.
const PRIORITY_DURATION: Duration = Duration::from_millis(250);

/// A change that has no sequence yet.
pub(super) struct QueuedChange {
    pub requester: Requester,
    pub change: Change,
    pub is_durable: bool,
    pub proof: OpenProof,
}

impl QueuedChange {
    fn get_byte_range(&self) -> Range<u64> {
        match &self.change {
            Change::Whole(mutation) => {
                let blocks = get_range(mutation);
                blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES
            }
            Change::Partial { block, offset, bytes } => {
                let start = block * BLOCK_BYTES + *offset as u64;
                start..start + bytes.len() as u64
            }
        }
    }
}

pub(super) enum Verdict {
    Admitted(QueuedChange),
    /// The fence keeps the change until this requester's connection is proven open.
    NeedsProof(Requester),
    /// The fence keeps the change behind an older one.
    Deferred,
    /// The connection is closed. Only these parts of the change may take effect.
    Superseded(Requester, Vec<Mutation>),
}

struct RecentWrite {
    client: ClientId,
    admitted_at: Instant,
    bytes: Range<u64>,
}

/// For any client, the time of the latest recorded write of all other clients.
#[derive(Default)]
struct LatestWrites {
    latest: Option<(ClientId, Instant)>,
    latest_of_others: Option<Instant>,
}

impl LatestWrites {
    fn record_write(&mut self, write: &RecentWrite) {
        let previous = self.latest.replace((write.client, write.admitted_at));
        if let Some((_, admitted_at)) = previous.filter(|(client, _)| *client != write.client) {
            self.latest_of_others = Some(admitted_at);
        }
    }

    fn has_foreign_write(&self, client: ClientId, since: Instant) -> bool {
        let latest = self.latest.filter(|(writer, _)| *writer != client);
        latest.map(|(_, admitted_at)| admitted_at).or(self.latest_of_others) >= Some(since)
    }
}

#[derive(Default)]
pub(super) struct WriteFence {
    /// In order of admission.
    recent: VecDeque<RecentWrite>,
    all_writes: LatestWrites,
    /// The writes that have left `recent`.
    forgotten_writes: LatestWrites,
    /// Another controller may have written any block until then.
    first_served_at: Option<Instant>,
    /// Each with the end of its priority.
    unproven: Vec<(Instant, QueuedChange)>,
    deferred: Vec<QueuedChange>,
}

impl WriteFence {
    pub fn start_serving(&mut self, now: Instant) {
        self.first_served_at.get_or_insert(now);
    }

    pub fn has_waiting_change(&self) -> bool {
        !self.unproven.is_empty() || !self.deferred.is_empty()
    }

    pub fn check_change(&mut self, now: Instant, queued: QueuedChange) -> Verdict {
        let (requester, bytes) = (queued.requester, queued.get_byte_range());
        let (client, OpenProof { open_at, is_final }) = (requester.client, queued.proof);
        let has_priority = |(priority_end, other): &(Instant, QueuedChange)| {
            now < *priority_end
                && other.requester.client != client
                && (other.requester.deadline, other.requester.client) < (requester.deadline, client)
                && overlaps(&other.get_byte_range(), &bytes)
        };
        if self.unproven.iter().any(has_priority) {
            self.deferred.push(queued);
            return Verdict::Deferred;
        }
        if self.iter_conflicts(client, open_at, &bytes).next().is_none() {
            self.record_write(RecentWrite { client, admitted_at: now, bytes });
            return Verdict::Admitted(queued);
        }
        if !is_final {
            tracing::debug!("write waits for a proof that its connection is open");
            self.unproven.push((now + PRIORITY_DURATION, queued));
            return Verdict::NeedsProof(requester);
        }
        tracing::debug!("write of a closed connection is superseded");
        let conflicts = self.iter_conflicts(client, open_at, &bytes).cloned().collect();
        let remainder = subtract_conflicts(&queued.change, conflicts);
        for blocks in remainder.iter().map(get_range) {
            let bytes = blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES;
            self.record_write(RecentWrite { client, admitted_at: now, bytes });
        }
        Verdict::Superseded(requester, remainder)
    }

    /// Returns the changes that must be checked again, in order.
    pub fn handle_proof(&mut self, client: ClientId, proof: OpenProof) -> Vec<QueuedChange> {
        let proven = self.unproven.extract_if(.., |(_, queued)| queued.requester.client == client);
        let mut changes =
            Vec::from_iter(proven.map(|(_, queued)| QueuedChange { proof, ..queued }));
        changes.append(&mut self.deferred);
        changes
    }

    /// Drops the changes that fail `is_kept`, and returns those that must be checked again.
    pub fn retain_changes(&mut self, is_kept: impl Fn(&QueuedChange) -> bool) -> Vec<QueuedChange> {
        self.unproven.retain(|(_, queued)| is_kept(queued));
        self.deferred.drain(..).filter(is_kept).collect()
    }

    /// The ranges that overlap `bytes`, and that another connection may have written since `open_at`.
    fn iter_conflicts<'a>(
        &'a self,
        client: ClientId,
        open_at: Instant,
        bytes: &'a Range<u64>,
    ) -> impl Iterator<Item = &'a Range<u64>> {
        let is_unknown = self.first_served_at >= Some(open_at)
            || self.forgotten_writes.has_foreign_write(client, open_at);
        let has_foreign_write = self.all_writes.has_foreign_write(client, open_at);
        let known = (self.recent.iter().rev())
            .take_while(move |write| has_foreign_write && write.admitted_at >= open_at)
            .filter(move |write| write.client != client && overlaps(&write.bytes, bytes));
        is_unknown.then_some(bytes).into_iter().chain(known.map(|write| &write.bytes))
    }

    fn record_write(&mut self, write: RecentWrite) {
        if self.recent.len() == MAX_RECENT_WRITE_COUNT
            && let Some(oldest) = self.recent.pop_front()
        {
            self.forgotten_writes.record_write(&oldest);
        }
        self.all_writes.record_write(&write);
        self.recent.push_back(write);
    }
}

fn overlaps(left: &Range<u64>, right: &Range<u64>) -> bool {
    left.start < right.end && right.start < left.end
}

/// The whole blocks of `change` that none of the byte ranges in `conflicts` touches.
fn subtract_conflicts(change: &Change, mut conflicts: Vec<Range<u64>>) -> Vec<Mutation> {
    let Change::Whole(mutation) = change else { return Vec::new() };
    let Range { start: mut next_block, end } = get_range(mutation);
    let mut remainder: Vec<BlockRange> = Vec::new();
    conflicts.sort_unstable_by_key(|bytes| bytes.start);
    for bytes in conflicts {
        remainder.push(next_block..bytes.start / BLOCK_BYTES);
        next_block = next_block.max(bytes.end.div_ceil(BLOCK_BYTES));
    }
    remainder.push(next_block..end);
    let slice_mutation = |blocks: BlockRange| match mutation {
        Mutation::Write { first_block, data } => {
            let indexes =
                (blocks.start - first_block) as usize..(blocks.end - first_block) as usize;
            Mutation::Write { first_block: blocks.start, data: data.slice_blocks(indexes) }
        }
        _ => Mutation::Trim(blocks),
    };
    remainder.into_iter().filter(|blocks| !blocks.is_empty()).map(slice_mutation).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: ClientId = ClientId(1);
    const NEW: ClientId = ClientId(2);

    struct Fixture {
        fence: WriteFence,
        start: Instant,
    }

    impl Fixture {
        fn new() -> Self {
            Self { fence: WriteFence::default(), start: Instant::now() }
        }

        fn build_proof(&self, open_ms: u64, is_final: bool) -> OpenProof {
            OpenProof { open_at: self.start + Duration::from_millis(open_ms), is_final }
        }

        fn check_trim(
            &mut self,
            now_ms: u64,
            client: ClientId,
            blocks: BlockRange,
            proof: (u64, bool),
        ) -> Verdict {
            let now = self.start + Duration::from_millis(now_ms);
            let (export, request, part_index) = Default::default();
            let queued = QueuedChange {
                requester: Requester { client, export, request, part_index, deadline: now },
                change: Change::Whole(Mutation::Trim(blocks)),
                is_durable: false,
                proof: self.build_proof(proof.0, proof.1),
            };
            self.fence.check_change(now, queued)
        }
    }

    #[test]
    fn only_an_overlap_since_the_proof_needs_a_new_proof() {
        let mut fixture = Fixture::new();
        assert!(matches!(fixture.check_trim(5, NEW, 4..6, (4, false)), Verdict::Admitted(_)));
        assert!(matches!(fixture.check_trim(6, NEW, 4..6, (4, false)), Verdict::Admitted(_)));
        assert!(matches!(fixture.check_trim(7, OLD, 0..4, (1, false)), Verdict::Admitted(_)));
        assert!(matches!(fixture.check_trim(8, OLD, 5..9, (1, false)), Verdict::NeedsProof(_)));
        assert!(matches!(fixture.check_trim(9, NEW, 8..9, (9, false)), Verdict::Deferred));
        let released = fixture.fence.handle_proof(OLD, fixture.build_proof(9, false));
        assert_eq!(
            Vec::from_iter(released.iter().map(|queued| queued.requester.client)),
            [OLD, NEW]
        );
    }

    #[test]
    fn closed_connection_writes_only_the_blocks_without_a_later_write() {
        let mut fixture = Fixture::new();
        fixture.check_trim(5, NEW, 4..6, (4, false));
        let Verdict::Superseded(_, remainder) = fixture.check_trim(6, OLD, 0..9, (1, true)) else {
            panic!("expected the write to be superseded");
        };
        assert_eq!(remainder, [Mutation::Trim(0..4), Mutation::Trim(6..9)]);
    }

    #[test]
    fn forgotten_write_conflicts_with_every_block() {
        let mut fixture = Fixture::new();
        fixture.check_trim(5, NEW, 0..1, (4, false));
        for _ in 0..MAX_RECENT_WRITE_COUNT {
            assert!(matches!(fixture.check_trim(6, NEW, 1..2, (4, false)), Verdict::Admitted(_)));
        }
        assert!(matches!(fixture.check_trim(7, OLD, 0..1, (1, false)), Verdict::NeedsProof(_)));
    }
}
