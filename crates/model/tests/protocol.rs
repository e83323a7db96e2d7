use clap::ValueEnum;
use pipevol_model::{Bounds, Weakness, check_protocol};

const ONE_OF_EACH: Bounds =
    Bounds { shard_count: 1, write_count: 1, proposal_count: 1, takeover_count: 1, fault_count: 1 };
const TWO_FAULTS: Bounds = Bounds { fault_count: 2, proposal_count: 0, ..ONE_OF_EACH };
const TWO_TAKEOVERS: Bounds = Bounds { takeover_count: 2, proposal_count: 0, ..ONE_OF_EACH };
const TWO_SHARDS: Bounds = Bounds { shard_count: 2, write_count: 2, fault_count: 0, ..ONE_OF_EACH };
const TWO_PROPOSALS: Bounds = Bounds { proposal_count: 2, shard_count: 1, ..TWO_SHARDS };

#[test]
fn protocol_is_safe_and_reaches_every_scenario() {
    let check = |bounds| check_protocol(bounds, None, 1).unwrap_or_else(|error| panic!("{error}"));
    let coverages = [ONE_OF_EACH, TWO_FAULTS, TWO_TAKEOVERS, TWO_SHARDS, TWO_PROPOSALS].map(check);
    assert_eq!(coverages[0].unreached, [""; 0]);
}

#[test]
fn every_weakened_rule_has_a_counterexample_within_the_same_bounds() {
    for weakness in Weakness::value_variants() {
        let bounds = match weakness {
            Weakness::ForgetsLease => TWO_FAULTS,
            Weakness::AdoptsPartlyAheadReplica => TWO_SHARDS,
            _ => ONE_OF_EACH,
        };
        assert!(check_protocol(bounds, Some(*weakness), 1).is_err(), "{weakness:?} is safe");
    }
}
