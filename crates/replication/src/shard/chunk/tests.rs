use pipevol_protocol::{
    CatalogChange, Content, Sequence, ShardIndex, ShardKey, SnapshotId, VersionKey, VolumeId,
};

use super::*;
use crate::CopyBudget;
use crate::shard::scan::Differences;

#[test]
fn snapshot_deletion_cancels_the_pending_copy_of_its_version() {
    let key = VersionKey { block: 0, generation: Generation(0) };
    let mut chunk =
        Chunk::new(Instant::now(), Planner::Check(CheckPlanner::for_repair()), vec![0..1, 2..3], 8);
    let differences = Differences::from([(key, Some(Content::Data(Default::default())))]);
    chunk.state =
        State::Copying(Copying::new(vec![LinkId(1)], LinkId(2), RepairToken(0), differences));
    let deletion = Mutation::ChangeCatalog(CatalogChange::DeleteSnapshot(SnapshotId(1)));
    chunk.observe_mutation(&deletion, Generation(1));
    assert!(matches!(chunk.state, State::Copying(copying) if copying.differences.is_empty()));
}

#[test]
fn lost_mark_does_not_replace_what_another_job_has_restored() {
    let (now, target) = (Instant::now(), LinkId(2));
    let key = VersionKey { block: 0, generation: Generation(0) };
    for (link, blocks, is_refused) in
        [(target, 0..1, true), (target, 2..3, false), (LinkId(3), 0..1, false)]
    {
        let mut planner = RebuildPlanner::new(target, None);
        planner.lost_versions.insert(key, None);
        let mut chunk = Chunk::new(now, Planner::Rebuild(planner), vec![0..1, 2..3], 8);
        chunk.loss_guard = LossGuard::new(vec![target]);
        chunk.observe_restoration(&Restoration { link, blocks });
        let replicas = ReplicaSet::new(ShardKey { volume: VolumeId(1), shard: ShardIndex(0) });
        assert_eq!(chunk.loss_guard.permits_mark(&replicas, &(0..1)), !is_refused);
        let Planner::Rebuild(planner) = chunk.planner else { unreachable!() };
        assert_eq!(planner.lost_versions.is_empty(), is_refused);
    }
}

#[test]
fn repair_that_copies_a_trim_keeps_the_unread_index_pages_of_its_target() {
    let (now, head) = (Instant::now(), Generation(1));
    let snapshots = vec![(SnapshotId(1), Generation(0))];
    let mut context = Context {
        now,
        job: JobId(0),
        replicas: &mut ReplicaSet::new(ShardKey { volume: VolumeId(1), shard: ShardIndex(0) }),
        catalog: &Catalog { head, snapshots, ..Default::default() },
        budget: &mut JobBudget::new(&CopyBudget::default()),
        fetch_paths: &mut FetchPaths::default(),
        copy_version_count: 4,
        unreadable_timeout: Duration::ZERO,
        restorations: &mut Vec::new(),
    };
    let build_range = |trimmed_generations, has_read_error| LostRange {
        blocks: 0..4,
        stamp: Sequence(5),
        trimmed_generations,
        has_read_error,
    };
    // Only the first member can still restore the range, and only the second has recorded its trim.
    let scans = [build_range(Vec::new(), true), build_range(vec![head], false)].map(|range| Scan {
        entries: Vec::new(),
        lost_ranges: vec![range],
        token: Some(RepairToken(0)),
    });
    let requests = [LinkId(1), LinkId(2)].map(|link| ScanRequest { link, verifies_data: true });
    let plan = CheckPlanner::for_repair().plan_round(
        &mut context,
        &mut ChunkResults::default(),
        &requests,
        &scans,
    );
    let Plan::Correct {
        scan_index: 0,
        correction: Correction::SetLostRanges { ranges, is_lost: true },
        ..
    } = plan
    else {
        panic!("the repair does not copy the trim to the first member");
    };
    assert_eq!(ranges, [build_range(vec![head], true)]);
}
