//! Bounds within which the protocol is safe, and each weakened rule has a counterexample.

use clap::ValueEnum;

use crate::{Bounds, Counterexample, Coverage, Weakness, check_protocol};

const ONE_OF_EACH: Bounds = Bounds {
    replica_count: 3,
    shard_count: 1,
    write_count: 1,
    proposal_count: 1,
    takeover_count: 1,
    fault_count: 1,
    restore_count: 0,
};
const TWO_FAULTS: Bounds = Bounds { fault_count: 2, proposal_count: 0, ..ONE_OF_EACH };
const TWO_TAKEOVERS: Bounds = Bounds { takeover_count: 2, proposal_count: 0, ..ONE_OF_EACH };
const TWO_SHARDS: Bounds = Bounds { shard_count: 2, write_count: 2, fault_count: 0, ..ONE_OF_EACH };
const TWO_PROPOSALS: Bounds = Bounds { proposal_count: 2, shard_count: 1, ..TWO_SHARDS };
const RESTORE: Bounds = Bounds { fault_count: 0, restore_count: 1, ..ONE_OF_EACH };
const RESTORE_AND_TWO_TAKEOVERS: Bounds =
    Bounds { takeover_count: 2, proposal_count: 0, ..RESTORE };
const ONE_REPLICA: Bounds =
    Bounds { replica_count: 1, takeover_count: 2, restore_count: 1, ..ONE_OF_EACH };
const FORGOTTEN_JOIN: Bounds =
    Bounds { replica_count: 2, proposal_count: 2, restore_count: 1, ..ONE_OF_EACH };

/// Each takes seconds. The first reaches every scenario.
pub const SMALL_BOUNDS: [Bounds; 8] = [
    ONE_OF_EACH,
    TWO_FAULTS,
    TWO_TAKEOVERS,
    TWO_SHARDS,
    TWO_PROPOSALS,
    RESTORE,
    RESTORE_AND_TWO_TAKEOVERS,
    ONE_REPLICA,
];

const TWO_PROPOSALS_AND_FAULT: Bounds = Bounds { proposal_count: 2, ..ONE_OF_EACH };
const TWO_PROPOSALS_AND_RESTORE: Bounds = Bounds { proposal_count: 2, ..RESTORE };
const JOIN_AFTER_RESTORE: Bounds = Bounds { takeover_count: 2, ..RESTORE };
const TWO_WRITES_AND_FAULT: Bounds = Bounds { write_count: 2, ..ONE_OF_EACH };
const TWO_TAKEOVERS_AND_PROPOSAL: Bounds = Bounds { takeover_count: 2, ..ONE_OF_EACH };
const RESTORE_AND_FAULT: Bounds = Bounds { fault_count: 1, ..RESTORE };
const TWO_SHARDS_AND_FAULT: Bounds = Bounds { replica_count: 2, fault_count: 1, ..TWO_SHARDS };
const TWO_SHARDS_AND_RESTORE: Bounds =
    Bounds { replica_count: 2, proposal_count: 2, restore_count: 1, ..TWO_SHARDS };

/// Each has millions of states.
pub const LARGE_BOUNDS: [Bounds; 9] = [
    TWO_PROPOSALS_AND_FAULT,
    TWO_PROPOSALS_AND_RESTORE,
    JOIN_AFTER_RESTORE,
    TWO_WRITES_AND_FAULT,
    TWO_TAKEOVERS_AND_PROPOSAL,
    TWO_SHARDS_AND_FAULT,
    RESTORE_AND_FAULT,
    TWO_SHARDS_AND_RESTORE,
    FORGOTTEN_JOIN,
];

#[derive(Debug, thiserror::Error)]
pub enum SuiteError {
    #[error("{0}")]
    Unsafe(Counterexample),
    #[error("{0:?} has no counterexample within its bounds")]
    UndetectedWeakness(Weakness),
}

/// Checks the product's rules within `bounds`, and then each weakness that is assigned to those bounds.
pub fn check_rules(bounds: Bounds, thread_count: usize) -> Result<Coverage, SuiteError> {
    let coverage = check_protocol(bounds, None, thread_count).map_err(SuiteError::Unsafe)?;
    // Most counterexamples need fewer replicas, and are found much sooner with those.
    let is_detected = |weakness| {
        (1..=bounds.replica_count).any(|replica_count| {
            check_protocol(Bounds { replica_count, ..bounds }, Some(weakness), thread_count)
                .is_err()
        })
    };
    let mut weaknesses = Weakness::value_variants().iter().copied();
    let undetected =
        weaknesses.find(|weakness| get_bounds(*weakness) == bounds && !is_detected(*weakness));
    undetected.map_or(Ok(coverage), |weakness| Err(SuiteError::UndetectedWeakness(weakness)))
}

fn get_bounds(weakness: Weakness) -> Bounds {
    use Weakness::*;
    match weakness {
        SkipsRevocation | IgnoresWatermark => TWO_FAULTS,
        TrustsRetainedWrites
        | OwnerSkipsPossibleLoss
        | ClearsLossBeforeRestoration
        | LaterEpochRefutesLoss => TWO_TAKEOVERS,
        AdoptsPartlyAheadReplica => TWO_SHARDS,
        SkipsRecoveryMode
        | AdoptsSupersededController
        | TrustsRewrittenMembers
        | RecoveryKeepsExport
        | RecoveredMemberReplacesNewer
        | AcknowledgesBeforeRecord => RESTORE,
        IgnoresNewerEvidence => RESTORE_AND_TWO_TAKEOVERS,
        OmitsEpochId => JOIN_AFTER_RESTORE,
        EvictsSoleDurableMember => TWO_PROPOSALS_AND_FAULT,
        ExpectsOnlyKnownMembers | AwaitsOnlyKnownMembers | SingleMemberReplacesAdopted => {
            TWO_PROPOSALS_AND_RESTORE
        }
        AdoptedReplicaRefutesLoss => TWO_WRITES_AND_FAULT,
        KeepsCleanStop | RecoveryTrustsCleanStop => ONE_REPLICA,
        RecoveryOmitsPartlyAheadReplica => TWO_SHARDS_AND_RESTORE,
        RecoveryIgnoresEmptyReplica | IgnoresUnprovenSuccessor => FORGOTTEN_JOIN,
        TrustsRecoveredMember | RecoveryTrustsRolledBackReplica => RESTORE_AND_FAULT,
        _ => ONE_OF_EACH,
    }
}
