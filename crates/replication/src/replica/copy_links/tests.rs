use std::time::Duration;

use pipevol_protocol::{
    BLOCK_LIMIT, BLOCK_SIZE, BlockData, BlockRun, DiskId, FetchRequest, FetchedRun, Generation,
    MAX_FRAME_BLOCKS, VersionKey,
};

use super::*;
use crate::timing::FETCH_TIMEOUT;

const SOURCE_LINK: CopyLinkId = CopyLinkId(1);

fn build_key(block: u64) -> VersionKey {
    VersionKey { block, generation: Generation(0) }
}

fn build_data(fills: &[u8]) -> BlockData {
    BlockData::new(fills.iter().flat_map(|fill| [*fill; BLOCK_SIZE]).collect())
}

fn start_fetch(links: &mut CopyLinks, now: Instant, tag: u64, key_count: u64) {
    let address = ([127, 0, 0, 1], 1).into();
    let source = FetchSource { disk: DiskId(1), node: "source".into(), address };
    let keys = (0..key_count).map(build_key).collect();
    links.fetcher.start_fetch(now, FetchRequest { tag: Tag(tag), source, keys }, &mut links.output);
}

/// Returns the answer to the controller.
fn deliver_runs(links: &mut CopyLinks, tag: u64, runs: Vec<BlockRun>) -> Option<StoreResponse> {
    let reply = HashedReply::new(CopyReply { tag: Tag(tag), runs: runs.into() });
    links.fetcher.handle_reply(Instant::now(), SOURCE_LINK, reply, &mut links.output);
    links.output.answers.pop_front()
}

fn build_answer(tag: u64, checksums: Option<Vec<Option<Checksum>>>) -> Option<StoreResponse> {
    Some(StoreResponse::Reply { tag: Tag(tag), reply: StoreReply::Fetched(checksums) })
}

/// Resolves a trim of block 9, and a run from block 10 on that should have `fills`.
fn resolve_run(links: &mut CopyLinks, tag: u64, offset: u32, fills: &[u8]) -> Vec<(u64, BlockRun)> {
    let run =
        FetchedRun { fetch: Tag(tag), offset, checksums: build_data(fills).checksums.to_vec() };
    let mut versions =
        vec![(build_key(9), BlockRun::Zero(1)), (build_key(10), BlockRun::Fetched(run))];
    links.fetcher.resolve_versions(&mut versions);
    versions.into_iter().map(|(key, run)| (key.block, run)).collect()
}

/// Fetch 7 has blocks with the fills 1, 2 and 3, an absent one, and one with the fill 5.
fn fetch_sample() -> CopyLinks {
    let mut links = CopyLinks::default();
    start_fetch(&mut links, Instant::now(), 7, 5);
    let [first, second, third] =
        [&[1, 2][..], &[3], &[5]].map(|fills| BlockRun::Data(build_data(fills)));
    deliver_runs(&mut links, 7, vec![first, second, BlockRun::Absent(1), third]);
    links
}

#[test]
fn fetched_run_is_replaced_with_its_data_once() {
    let mut links = fetch_sample();
    let [second, third] = [[2], [3]].map(|fills| BlockRun::Data(build_data(&fills)));
    assert_eq!(
        resolve_run(&mut links, 7, 1, &[2, 3]),
        [(9, BlockRun::Zero(1)), (10, second), (11, third)]
    );
    assert_eq!(resolve_run(&mut links, 7, 1, &[2, 3]), []);
}

#[test]
fn repair_has_no_effect_unless_each_block_was_fetched_with_its_checksum() {
    for (tag, offset, fills) in
        [(7, 0, &[1, 9][..]), (7, 2, &[3, 5]), (7, 4, &[5, 5]), (7, u32::MAX, &[5]), (8, 0, &[1])]
    {
        assert_eq!(resolve_run(&mut fetch_sample(), tag, offset, fills), []);
    }
    let mut links = fetch_sample();
    links.end_session();
    assert_eq!(resolve_run(&mut links, 7, 0, &[1]), []);
}

#[test]
fn answer_has_the_checksum_of_the_received_bytes_and_not_the_stored_one() {
    let mut links = CopyLinks::default();
    start_fetch(&mut links, Instant::now(), 7, 2);
    let damaged = BlockData { bytes: build_data(&[2]).bytes, ..build_data(&[1]) };
    let answer = deliver_runs(&mut links, 7, vec![BlockRun::Lost(1), BlockRun::Data(damaged)]);
    assert_eq!(answer, build_answer(7, Some(vec![None, Some(build_data(&[2]).checksums[0])])));
}

#[test]
fn fetch_fails_after_a_reply_of_another_length_or_a_timeout() {
    let (mut links, now) = (CopyLinks::default(), Instant::now());
    start_fetch(&mut links, now, 7, 2);
    assert_eq!(deliver_runs(&mut links, 7, vec![BlockRun::Zero(u32::MAX)]), build_answer(7, None));

    start_fetch(&mut links, now, 8, 2);
    assert_eq!(links.fetcher.poll_timeout(), Some(now + FETCH_TIMEOUT));
    links.fetcher.handle_timeout(now + FETCH_TIMEOUT - Duration::from_millis(1), &mut links.output);
    assert_eq!(links.output.answers.pop_front(), None);
    links.fetcher.handle_timeout(now + FETCH_TIMEOUT, &mut links.output);
    assert_eq!(links.output.answers.pop_front(), build_answer(8, None));
    assert_eq!(links.fetcher.poll_timeout(), None);
}

#[test]
fn abandoned_fetches_are_released_from_the_oldest_on() {
    let mut links = CopyLinks::default();
    let absent_count = MAX_COPY_BLOCK_COUNT as u32 / 2 - 1;
    for tag in 0..3 {
        start_fetch(&mut links, Instant::now(), tag, u64::from(absent_count) + 1);
        deliver_runs(
            &mut links,
            tag,
            vec![BlockRun::Data(build_data(&[1])), BlockRun::Absent(absent_count)],
        );
    }
    assert_eq!([0, 1, 2].map(|tag| resolve_run(&mut links, tag, 0, &[1]).len()), [0, 2, 2]);
}

#[test]
fn only_a_named_node_reads_and_only_until_its_permission_ends() {
    let read = CopyRead { tag: Tag(1), keys: vec![build_key(0)] };
    let end_permissions: [fn(&mut CopyLinks); 2] = [CopyLinks::end_session, |links| {
        links.readers.set_permitted_nodes(vec!["other".into()], &mut links.output)
    }];
    for end_permission in end_permissions {
        let mut links = CopyLinks::default();
        links.readers.set_permitted_nodes(vec!["target".into()], &mut links.output);
        assert_eq!(links.readers.accept_link("other", &mut links.output), None);
        let link = links.readers.accept_link("target", &mut links.output).unwrap();
        assert!(links.readers.admit_read(link, &read, &mut links.output));
        end_permission(&mut links);
        assert!(!links.readers.admit_read(link, &read, &mut links.output));
        assert_eq!(links.readers.accept_link("target", &mut links.output), None);
        assert!(matches!(links.output.actions.pop_front(), Some(CopyAction::Close { .. })));
    }
}

#[test]
fn invalid_or_excessive_reads_do_not_reach_the_store() {
    let CopyLinks { mut readers, mut output, .. } = CopyLinks::default();
    readers.set_permitted_nodes(vec!["target".into()], &mut output);
    for (blocks, admitted_count) in
        [(BLOCK_LIMIT..BLOCK_LIMIT + 1, 0), (0..MAX_FRAME_BLOCKS + 1, 0), (0..MAX_FRAME_BLOCKS, 4)]
    {
        let link = readers.accept_link("target", &mut output).unwrap();
        let read = CopyRead { tag: Tag(1), keys: blocks.map(build_key).collect() };
        let results = (0..6).map(|_| readers.admit_read(link, &read, &mut output));
        assert_eq!(results.filter(|is_admitted| *is_admitted).count(), admitted_count);
    }
}
