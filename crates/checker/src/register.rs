//! Online linearizability and durability check of one register: a block or a sector.
//!
//! Each version has a time by which it took effect (`effective_by`), and a time at or after which
//! it was current (`current_at`). Version A precedes version B if `A.effective_by < B.current_at`.
//! With unique values, a history is linearizable exactly if no two versions precede each other
//! (the zone test of Gibbons and Korach).
//!
//! A failed or abandoned version also precedes each one that was invoked after its `failed_at`. That
//! time does not bound `effective_by`: a later read may still miss the version.

use crate::{NEVER, OperationId, ReadAnomaly, Time, Value};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Version {
    /// The write or zero operation. Id 0 is the initial content.
    pub id: OperationId,
    pub value: Value,
    /// If the version ever takes effect, it has done so by this time.
    effective_by: Time,
    failed_at: Time,
    /// The latest invocation among the operation and the reads that returned it.
    current_at: Time,
    /// The version cannot be current after this time.
    pub obsolete_at: Time,
    acknowledged_at: Time,
    has_taken_effect: bool,
    /// The acknowledgement implies stable storage.
    is_forced: bool,
}

impl Version {
    fn new(id: OperationId, value: Value) -> Self {
        Self {
            id,
            value,
            effective_by: NEVER,
            failed_at: NEVER,
            current_at: id.0,
            obsolete_at: NEVER,
            acknowledged_at: NEVER,
            has_taken_effect: false,
            is_forced: false,
        }
    }

    fn precedes(&self, other: &Self) -> bool {
        self.id != other.id && (self.effective_by < other.current_at || self.failed_at < other.id.0)
    }

    fn is_durable(&self, horizon: Horizon) -> bool {
        self.acknowledged_at < if self.is_forced { horizon.time } else { horizon.flushed_before }
    }

    fn may_survive(&self, latest_durable: Option<Self>) -> bool {
        !latest_durable.is_some_and(|durable| self.precedes(&durable))
    }
}

/// A point of the history, and what had been flushed by then.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Horizon {
    pub time: Time,
    /// Operations that were acknowledged before this time are on stable storage.
    pub flushed_before: Time,
}

/// What the guarantees require of a read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadBounds {
    pub invocation: Horizon,
    pub completed_at: Time,
    /// The read overlaps a power loss, so it is owed only durable data.
    pub allows_rollback: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Outcome {
    Acknowledged {
        is_forced: bool,
    },
    /// The operation failed or its connection closed.
    Failed,
    /// The operation has taken effect or never will.
    Settled,
}

#[derive(Clone, Debug)]
pub(crate) struct Register {
    /// Versions that a new read may return.
    live: Vec<Version>,
    /// Versions that only an outstanding read or a power loss can expose, by `obsolete_at`.
    obsolete: Vec<Version>,
    /// Doubles with the retained versions, so that pruning takes amortized constant time.
    prune_threshold: usize,
}

impl Default for Register {
    fn default() -> Self {
        Self::from_candidates(&[Version::new(OperationId(0), Value::Zero)], 0)
    }
}

impl Register {
    /// A register that has held one of `candidates` since `now`.
    pub fn from_candidates(candidates: &[Version], now: Time) -> Self {
        let live = candidates
            .iter()
            .map(|version| Version { effective_by: now, ..Version::new(version.id, version.value) })
            .collect();
        Self { live, obsolete: Vec::new(), prune_threshold: 2 }
    }

    pub fn begin_write(&mut self, id: OperationId, value: Value, oldest_read: Horizon) {
        if self.obsolete.len() >= self.prune_threshold {
            let durable = self.find_latest_durable(oldest_read);
            self.obsolete.retain(|version| {
                version.obsolete_at > oldest_read.time || version.may_survive(durable)
            });
            self.prune_threshold = 2 * self.obsolete.len() + 2;
            self.obsolete.shrink_to(2 * self.prune_threshold);
        }
        self.live.push(Version::new(id, value));
    }

    pub fn end_write(&mut self, id: OperationId, outcome: Outcome, now: Time) {
        let Some(version) = self.find_version(id, id.0) else { return };
        match outcome {
            Outcome::Failed => version.failed_at = now,
            Outcome::Settled => version.effective_by = version.effective_by.min(now),
            Outcome::Acknowledged { is_forced } => {
                (version.acknowledged_at, version.is_forced) = (now, is_forced);
                self.record_effect(id, id.0, now);
            }
        }
    }

    /// Records that version `id` has taken effect, unless it was obsolete at `since`.
    pub fn record_effect(&mut self, id: OperationId, since: Time, now: Time) {
        let Some(version) = self.find_version(id, since) else { return };
        version.effective_by = version.effective_by.min(now);
        version.has_taken_effect = true;
        let version = *version;
        self.mark_obsolete(now, |other| other.precedes(&version));
    }

    /// Checks a read that returned `value` here, and `block_values` in the whole block.
    pub fn check_read(
        &mut self,
        value: Value,
        block_values: &[Value],
        bounds: ReadBounds,
    ) -> Result<(), ReadAnomaly> {
        if bounds.allows_rollback {
            let is_valid = self.iter_candidates(bounds).any(|version| version.value == value);
            return if is_valid { Ok(()) } else { Err(self.describe_stale(value, bounds)) };
        }
        let (invoked_at, now) = (bounds.invocation.time, bounds.completed_at);
        let is_in_block = |version: &Version| {
            version.value != Value::Zero && block_values.contains(&version.value)
        };
        let (mut source, mut source_count, mut anomaly) = (OperationId(0), 0, None);
        for version in self.iter_since(invoked_at).filter(|version| version.value == value) {
            let successor = self.iter_since(version.effective_by).find(|other| {
                let precedes_read = other.effective_by < invoked_at || is_in_block(other);
                other.has_taken_effect && version.precedes(other) && precedes_read
            });
            match successor {
                None => (source, source_count) = (version.id, source_count + 1),
                Some(other) if is_in_block(other) => {
                    anomaly = Some(ReadAnomaly::Torn { value, write: other.id });
                }
                Some(other) => anomaly = Some(ReadAnomaly::Stale { value, expected: other.value }),
            }
        }
        if source_count == 0 {
            return Err(anomaly.unwrap_or_else(|| self.describe_stale(value, bounds)));
        }
        // Zeros may have several sources, and then the read proves nothing about any one of them.
        if source_count == 1 {
            let version = self.find_version(source, invoked_at).expect("the source was listed");
            version.current_at = version.current_at.max(invoked_at);
            self.record_effect(source, invoked_at, now);
        }
        self.mark_obsolete(now, |other| {
            other.value != value && (other.effective_by < invoked_at || is_in_block(other))
        });
        Ok(())
    }

    /// The versions that may have been current at some time during a read.
    pub fn iter_candidates(&self, bounds: ReadBounds) -> impl Iterator<Item = &Version> {
        let (since, durable) = if bounds.allows_rollback {
            (0, self.find_latest_durable(bounds.invocation))
        } else {
            (bounds.invocation.time, None)
        };
        self.iter_since(since).filter(move |version| version.may_survive(durable))
    }

    /// Makes each version that is not durable indeterminate, and revives those that it replaced.
    pub fn roll_back(&mut self, horizon: Horizon) {
        let durable = self.find_latest_durable(horizon);
        self.live.extend(self.obsolete.extract_if(.., |version| version.may_survive(durable)));
        for version in &mut self.live {
            version.obsolete_at = NEVER;
            if !version.is_durable(horizon) {
                (version.acknowledged_at, version.has_taken_effect) = (NEVER, false);
            }
        }
    }

    fn describe_stale(&self, value: Value, bounds: ReadBounds) -> ReadAnomaly {
        match self.find_latest_durable(bounds.invocation).filter(|_| bounds.allows_rollback) {
            Some(durable) => ReadAnomaly::DurableWriteLost { value, durable: durable.id },
            None => {
                let candidates = self.iter_candidates(bounds);
                let latest = candidates.max_by_key(|other| (other.has_taken_effect, other.id));
                ReadAnomaly::Stale { value, expected: latest.map_or(Value::Zero, |v| v.value) }
            }
        }
    }

    fn find_latest_durable(&self, horizon: Horizon) -> Option<Version> {
        let durable = self.iter_since(0).filter(|version| version.is_durable(horizon));
        // A read after the horizon may have returned this version in place of one that a power
        // loss removed after the horizon.
        let limit = |version: &Version| match version.current_at > horizon.time {
            true => Version { current_at: version.id.0, ..*version },
            false => *version,
        };
        durable.map(limit).max_by_key(|version| version.current_at)
    }

    /// The versions that were not obsolete at `time`.
    fn iter_since(&self, time: Time) -> impl Iterator<Item = &Version> {
        let obsolete = self.obsolete.iter().rev();
        self.live.iter().chain(obsolete.take_while(move |version| version.obsolete_at > time))
    }

    fn find_version(&mut self, id: OperationId, since: Time) -> Option<&mut Version> {
        let obsolete = self.obsolete.iter_mut().rev();
        let recent = obsolete.take_while(|version| version.obsolete_at > since);
        self.live.iter_mut().chain(recent).find(|version| version.id == id)
    }

    fn mark_obsolete(&mut self, now: Time, is_obsolete: impl Fn(&Version) -> bool) {
        let versions = self.live.extract_if(.., |version| is_obsolete(version));
        self.obsolete.extend(versions.map(|version| Version { obsolete_at: now, ..version }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flushes_bound_the_retained_versions() {
        let mut register = Register::default();
        for time in (1..100_000).step_by(2) {
            let id = OperationId(time);
            let horizon = Horizon { time, flushed_before: time / 100 * 100 };
            register.begin_write(id, Value::Write(id), horizon);
            register.end_write(id, Outcome::Acknowledged { is_forced: false }, time + 1);
            assert!(register.live.len() == 1 && register.obsolete.len() < 128);
        }
    }
}
