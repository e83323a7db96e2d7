//! Mutated frames whose lengths and checksum are repaired, so that they reach the body's decoder.

use std::fmt::Debug;

use pipevol_fuzz::{Case, run_cases};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::*;

const BODY_LENGTH_FIELD: std::ops::Range<usize> = 12..16;
const EXPECTED_OUTCOMES: &str = "Decoded Body Length Magic Oversized";
const TAG: Tag = Tag(1);
const KEY: VersionKey = VersionKey { block: 3, generation: Generation(1) };

fn build_data() -> BlockData {
    BlockData::new(vec![7; 2 * BLOCK_SIZE].into())
}

fn build_state() -> ShardState {
    let mut state = ShardState::default();
    for change in [CatalogChange::CreateSnapshot, CatalogChange::Revert] {
        state.catalog.apply_change(change(SnapshotId(1)), Sequence(2));
    }
    state.lineage = Lineage { epoch_ends: vec![state.position], rebuild: Some(Default::default()) };
    state
}

/// Returns the header and body, and the block data.
fn encode_frame(version: ProtocolVersion, frame: Frame<impl Message>) -> (Vec<u8>, Vec<u8>) {
    let (mut head, mut payload) = (Vec::new(), Vec::new());
    frame.encode(version, &mut head, &mut payload);
    (head, payload.concat())
}

fn check_mutated_frame<M: Message + Clone + Debug + PartialEq>(case: &mut Case, messages: &[M]) {
    let message = messages.choose(&mut case.random).unwrap().clone();
    let version = ProtocolVersion(case.random.random_range(PROTOCOL_VERSIONS));
    let (mut head, payload) = encode_frame(version, Frame::new(Epoch(1), message));
    let mut body = head.split_off(FRAME_HEADER_SIZE);
    if case.random.random_bool(0.8) {
        case.mutate_bytes(&mut body);
        head[BODY_LENGTH_FIELD].copy_from_slice(&(body.len() as u32).to_le_bytes());
    } else {
        case.mutate_bytes(&mut head);
    }
    head.extend(body);
    if let Some((checksum, covered)) = head.split_first_chunk_mut() {
        *checksum = Checksum::compute(covered).0.to_le_bytes();
    }
    if let Ok(Some(frame_bytes)) = parse_frame_length(&head) {
        assert!(frame_bytes < 16 << 20, "a receiver would allocate {frame_bytes} bytes");
    }
    match Frame::<M>::decode(version, [head, payload].concat().into()) {
        Ok(mut frame) => {
            case.record_outcome("Decoded");
            let check_length = |data: &mut BlockData| {
                assert_eq!(data.bytes.len(), data.checksums.len() * BLOCK_SIZE);
            };
            frame.message.visit_data(check_length);
            let (head, payload) = encode_frame(version, frame.clone());
            assert_eq!(Frame::decode(version, [head, payload].concat().into()), Ok(frame));
        }
        Err(error) => case.record_outcome(error),
    }
}

#[test]
fn mutated_request_frame_is_refused_or_round_trips() {
    let open = OpenRequest {
        disk: DiskId(1),
        key: ShardKey { volume: VolumeId(2), shard: ShardIndex(3) },
        owner: OwnerId(4),
        link_number: 5,
        discards_damaged: false,
        accepts_loss: false,
        version: ProtocolVersion::LATEST,
    };
    let mutations =
        vec![Mutation::Write { first_block: 1, data: build_data() }, Mutation::Trim(3..900)];
    let versions = vec![(KEY, BlockRun::Data(build_data())), (KEY, BlockRun::Lost(2))];
    let requests = [
        Request::Open(open),
        Request::Store(StoreRequest::Mutate { first_sequence: Sequence(5), mutations }),
        Request::Store(StoreRequest::Repair {
            tag: TAG,
            token: RepairToken(1),
            ranges: vec![1..2, 4..9],
            versions,
        }),
        Request::Store(StoreRequest::Reset(build_state().into())),
        Request::Store(StoreRequest::ReadVersions { tag: TAG, keys: vec![KEY] }),
    ];
    run_cases(20_000, EXPECTED_OUTCOMES, |case| check_mutated_frame(case, &requests));
}

#[test]
fn mutated_response_frame_is_refused_or_round_trips() {
    let opened = OpenedShard {
        state: build_state(),
        continuity: Continuity::ProcessCrash,
        is_proven_target: true,
        has_removal_barrier: false,
        damage_count: 9,
        known_stamps: Default::default(),
        space: SpaceReport::default(),
        version: ProtocolVersion::LATEST,
    };
    let entry = ScanEntry {
        key: KEY,
        content: Content::Data(Checksum(1)),
        is_corrupt: false,
        has_read_error: false,
    };
    let runs = vec![BlockRun::Zero(1), BlockRun::Data(build_data())];
    let build_reply = |reply| Response::Store(StoreResponse::Reply { tag: TAG, reply });
    let responses = [
        Response::Opened(opened.into()),
        Response::Refused(Refusal::Store(StoreError::Io("text".into()))),
        Response::Store(StoreResponse::Progress(Progress::default())),
        build_reply(StoreReply::Blocks(runs.into())),
        build_reply(StoreReply::Entries {
            lost_ranges: Vec::new(),
            entries: vec![entry],
            token: None,
            end: 4,
        }),
    ];
    run_cases(20_000, EXPECTED_OUTCOMES, |case| check_mutated_frame(case, &responses));
}
