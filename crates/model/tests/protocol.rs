use pipevol_model::shard_confirmation::{ServingRule, find_counterexample};
use pipevol_model::{SMALL_BOUNDS, check_rules};

#[test]
fn protocol_is_safe_within_bounds_in_which_each_weakened_rule_fails() {
    for (index, bounds) in SMALL_BOUNDS.into_iter().enumerate() {
        let coverage = check_rules(bounds, 2).unwrap_or_else(|error| panic!("{bounds:?}: {error}"));
        assert!(index > 0 || coverage.unreached.is_empty(), "{coverage:?}");
    }
}

#[test]
fn one_shard_confirms_a_flush_unless_the_shards_of_a_successor_serve_separately() {
    assert!(find_counterexample(ServingRule::AllShardsTogether).is_none());
    assert!(find_counterexample(ServingRule::EachShardAlone).is_some());
}
