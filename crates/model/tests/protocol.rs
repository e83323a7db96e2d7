use clap::ValueEnum;
use pipevol_model::{Bounds, Weakness, check_protocol};

const ONE_OF_EACH: Bounds = Bounds {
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
const SMALL_BOUNDS: [Bounds; 7] = [
    ONE_OF_EACH,
    TWO_FAULTS,
    TWO_TAKEOVERS,
    TWO_SHARDS,
    TWO_PROPOSALS,
    RESTORE,
    RESTORE_AND_TWO_TAKEOVERS,
];

const TWO_PROPOSALS_AND_FAULT: Bounds = Bounds { proposal_count: 2, ..ONE_OF_EACH };
const TWO_PROPOSALS_AND_RESTORE: Bounds = Bounds { proposal_count: 2, ..RESTORE };
const JOIN_AFTER_RESTORE: Bounds = Bounds { takeover_count: 2, ..RESTORE };

fn get_bounds(weakness: Weakness) -> Bounds {
    use Weakness::*;
    match weakness {
        SkipsRevocation | IgnoresWatermark => TWO_FAULTS,
        TrustsRetainedWrites => TWO_TAKEOVERS,
        AdoptsPartlyAheadReplica => TWO_SHARDS,
        SkipsRecoveryMode | AdoptsSupersededController | TrustsRewrittenMembers => RESTORE,
        IgnoresNewerEvidence => RESTORE_AND_TWO_TAKEOVERS,
        OmitsEpochId => JOIN_AFTER_RESTORE,
        EvictsSoleDurableMember => TWO_PROPOSALS_AND_FAULT,
        ExpectsOnlyKnownMembers | AwaitsOnlyKnownMembers => TWO_PROPOSALS_AND_RESTORE,
        _ => ONE_OF_EACH,
    }
}

fn assert_only_weakened_rules_fail(bounds: Bounds) {
    let coverage = check_protocol(bounds, None, 1).unwrap_or_else(|error| panic!("{error}"));
    assert!(bounds != ONE_OF_EACH || coverage.unreached.is_empty(), "{coverage:?}");
    let mut safe = Weakness::value_variants().to_vec();
    safe.retain(|weakness| {
        get_bounds(*weakness) == bounds && check_protocol(bounds, Some(*weakness), 1).is_ok()
    });
    assert_eq!(safe, []);
}

#[test]
fn protocol_is_safe_within_bounds_in_which_each_weakened_rule_fails() {
    SMALL_BOUNDS.into_iter().for_each(assert_only_weakened_rules_fail);
}

#[test]
#[ignore = "explores tens of millions of states"]
fn rules_that_need_larger_bounds_are_safe_and_necessary() {
    [TWO_PROPOSALS_AND_FAULT, TWO_PROPOSALS_AND_RESTORE, JOIN_AFTER_RESTORE]
        .into_iter()
        .for_each(assert_only_weakened_rules_fail);
}
