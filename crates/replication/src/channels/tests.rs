use pipevol_protocol::{
    BLOCK_SIZE, BlockData, Continuity, DiskId, Mutation, OpenRequest, OpenedShard, OwnerId,
    ProtocolVersion, Refusal, Sequence, ShardIndex, ShardKey, StoreRequest, VolumeId,
};

use super::*;

const EPOCH: Epoch = Epoch(3);
const FIRST: ConnectionId = ConnectionId::FIRST;

fn open_controller(version: ProtocolVersion) -> ControllerChannels {
    let mut controller = ControllerChannels::default();
    let request = OpenRequest {
        disk: DiskId(1),
        key: ShardKey { volume: VolumeId(2), shard: ShardIndex(0) },
        owner: OwnerId(4),
        link_number: 5,
        discards_damaged: false,
        accepts_loss: false,
        version: ProtocolVersion::LATEST,
    };
    controller.route_frame(&mut Frame::new(EPOCH, Request::Open(request)), |_| 0);
    assert_eq!(controller.open_channel(), None, "the link is not open");
    let opened = OpenedShard {
        state: Default::default(),
        continuity: Continuity::Uninterrupted,
        is_proven_target: false,
        space: Default::default(),
        damage_count: 0,
        known_stamps: Default::default(),
        version,
        has_removal_barrier: false,
    };
    controller.push_frame(FIRST, build_response(1, Response::Opened(opened.into())));
    assert_eq!(drain_events(&mut controller), ["execute 1"]);
    controller
}

fn join_channel(controller: &mut ControllerChannels) -> ConnectionId {
    let channel = controller.open_channel().unwrap();
    assert_eq!(drain_events(controller), [format!("send on {channel}")]);
    controller.push_frame(channel, build_response(0, Response::ChannelJoined));
    channel
}

fn accept_channel(replica: &mut ReplicaChannels) -> ConnectionId {
    let channel = replica.accept_channel().unwrap();
    assert_eq!(drain_events(replica), [format!("send on {channel}")]);
    channel
}

fn build_response(number: u64, message: Response) -> Frame<Response> {
    Frame { number, epoch: EPOCH, message }
}

fn build_request(number: u64, request: Request) -> Frame<VerifiedRequest> {
    Frame { number, epoch: EPOCH, message: VerifiedRequest::verify_request(request) }
}

fn build_write(block_count: usize) -> Request {
    let data = BlockData::new(vec![1; block_count * BLOCK_SIZE].into());
    let mutations = vec![Mutation::Write { first_block: 0, data }];
    Request::Store(StoreRequest::Mutate { first_sequence: Sequence(1), mutations })
}

fn drain_events<S: SentMessage, R: ReceivedMessage>(set: &mut ChannelSet<S, R>) -> Vec<String> {
    let mut events = Vec::new();
    while set.has_event() {
        events.push(match set.poll_event().expect("has_event was true") {
            ChannelEvent::Execute(frame) => format!("execute {}", frame.number),
            ChannelEvent::Send(connection, _) => format!("send on {connection}"),
            ChannelEvent::Close(connection) => format!("close {connection}"),
            ChannelEvent::Failed(error) => error.to_string(),
        });
    }
    assert!(set.poll_event().is_none());
    events
}

#[test]
fn large_frames_take_the_joined_channel_with_the_shortest_queue() {
    let mut controller = open_controller(ProtocolVersion::V6);
    let channels = [join_channel(&mut controller), join_channel(&mut controller)];
    controller.open_channel().unwrap();
    assert_eq!(controller.open_channel(), None, "the link has all its channels");
    let mut route_write = |min_block_count, block_count, busy_channel| {
        controller.set_min_channel_blocks(min_block_count);
        let mut frame = Frame::new(EPOCH, build_write(block_count));
        let get_queued_bytes = |id| usize::from(Some(id) == busy_channel);
        (controller.route_frame(&mut frame, get_queued_bytes), frame.number)
    };
    assert_eq!(route_write(None, 4, None), (FIRST, 1));
    assert_eq!(route_write(Some(4), 3, None), (FIRST, 2));
    assert_eq!(route_write(Some(4), 4, None), (channels[0], 3));
    assert_eq!(route_write(Some(4), 4, None), (channels[1], 4));
    assert_eq!(route_write(Some(4), 4, Some(channels[0])), (channels[1], 5));
}

#[test]
fn link_of_protocol_5_has_no_channels_and_executes_unnumbered_frames() {
    assert_eq!(open_controller(ProtocolVersion::V5).open_channel(), None);
    let mut replica = ReplicaChannels::default();
    (0..2).for_each(|_| replica.push_frame(FIRST, build_request(0, Request::Ping)));
    assert_eq!(drain_events(&mut replica), ["execute 0", "execute 0"]);
}

#[test]
fn full_window_stops_its_connection_until_the_missing_frame_arrives() {
    let mut replica = ReplicaChannels::with_window_bytes(8 * BLOCK_SIZE);
    let channel = accept_channel(&mut replica);
    for number in [2, 3] {
        assert!(replica.may_read(channel));
        replica.push_frame(channel, build_request(number, build_write(4)));
    }
    assert!(drain_events(&mut replica).is_empty());
    assert!(!replica.may_read(channel) && replica.may_read(FIRST));
    replica.push_frame(FIRST, build_request(1, Request::Ping));
    assert_eq!(drain_events(&mut replica), ["execute 1", "execute 2", "execute 3"]);
    assert!(replica.may_read(channel));
}

#[test]
fn invalid_numbers_fail_the_link() {
    let cases = [
        ([(0, 3), (0, 2)], "connection 0 received frame 2, expected at least 4"),
        ([(0, 1), (0, 0)], "connection 0 received frame 0, expected at least 2"),
        ([(0, 1), (1, 0)], "connection 1 received frame 0, expected at least 1"),
        ([(0, 1), (1, 1)], "connection 1 received frame 1, expected at least 2"),
        ([(0, 2), (1, 3)], "frame 1 is missing, and every connection has received a later one"),
    ];
    for (frames, expected_error) in cases {
        let mut replica = ReplicaChannels::default();
        accept_channel(&mut replica);
        for (connection, number) in frames {
            replica.push_frame(ConnectionId(connection), build_request(number, Request::Ping));
        }
        assert_eq!(drain_events(&mut replica).last().unwrap(), expected_error);
    }
}

#[test]
fn lost_channel_fails_the_link_unless_it_had_not_joined() {
    let mut controller = open_controller(ProtocolVersion::V6);
    let unjoined = controller.open_channel().unwrap();
    drain_events(&mut controller);
    controller.handle_connection_closed(unjoined);
    assert_eq!((drain_events(&mut controller).len(), controller.get_channel_count()), (0, 0));
    let channel = join_channel(&mut controller);
    controller.push_frame(FIRST, build_response(3, Response::Pong));
    controller.handle_connection_closed(channel);
    assert_eq!(drain_events(&mut controller), ["connection 2 of the link was closed"]);
}

#[test]
fn channel_that_was_left_closes_without_the_loss_of_a_frame() {
    let mut replica = ReplicaChannels::default();
    let channel = accept_channel(&mut replica);
    replica.push_frame(channel, build_request(2, Request::Ping));
    replica.push_frame(channel, build_request(0, Request::LeaveChannel));
    replica.handle_connection_closed(channel);
    assert_eq!(drain_events(&mut replica), ["send on 1"]);
    replica.push_frame(FIRST, build_request(1, Request::Ping));
    assert_eq!(drain_events(&mut replica), ["execute 1", "execute 2"]);
}

#[test]
fn refusal_is_executed_although_the_connections_close_ahead_of_an_earlier_frame() {
    let mut controller = open_controller(ProtocolVersion::V6);
    let channels = [join_channel(&mut controller), join_channel(&mut controller)];
    controller.push_frame(FIRST, build_response(3, Response::Refused(Refusal::Fenced(EPOCH))));
    controller.handle_connection_closed(FIRST);
    controller.push_frame(channels[0], build_response(0, Response::LeaveChannel));
    controller.handle_connection_closed(channels[0]);
    assert_eq!(drain_events(&mut controller), ["close 1"]);
    controller.push_frame(channels[1], build_response(2, Response::Pong));
    let expected = ["execute 2", "execute 3", "connection 0 of the link was closed"];
    assert_eq!(drain_events(&mut controller), expected);
}
