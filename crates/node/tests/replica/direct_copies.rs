//! One disk of the daemon fetches from the other, over a copy link to the daemon's own port.

use pipevol_api::Revocation;

use super::*;

const KEY: VersionKey = VersionKey { block: 1, generation: Generation(0) };

async fn query_link(link: &mut TestLink, request: Request) -> StoreReply {
    link.send_request(request);
    let is_reply = |response: &_| matches!(response, &Response::Store(StoreResponse::Reply { .. }));
    match link.find_response(is_reply).await {
        Some(Response::Store(StoreResponse::Reply { reply, .. })) => reply,
        _ => panic!("the link was closed"),
    }
}

async fn permit_reader(source: &mut TestLink, node: &str) {
    source.send_request(Request::SetCopyReaders(vec![node.into()]));
    query_link(source, Request::Store(StoreRequest::SyncAll { tag: Tag(1) })).await;
}

#[tokio::test]
async fn replica_fetches_only_from_the_named_node_and_with_its_permission() {
    let mut fixture = Fixture::new().await;
    fixture.config.cluster.encrypt_loopback = true;
    let disks = fixture.start_daemon().await.disks;
    let (mut source, _) = open_store(&fixture, disks[0].id, VOLUME).await;
    let (mut target, _) = open_store(&fixture, disks[1].id, VOLUME).await;
    write_blocks(&mut source, 1).await;
    let (disk, address, tag) = (disks[0].id, fixture.config.node.listen, Tag(7));
    let build_fetch = |node: &str| {
        let source = FetchSource { disk, node: node.into(), address };
        Request::Fetch(Box::new(FetchRequest { tag, source, keys: vec![KEY] }))
    };
    for (reader, source_node) in [("replica-2", "replica-1"), ("replica-1", "replica-2")] {
        permit_reader(&mut source, reader).await;
        assert_eq!(
            query_link(&mut target, build_fetch(source_node)).await,
            StoreReply::Fetched(None)
        );
    }
    let checksums = build_block(1).checksums.to_vec();
    let reply = query_link(&mut target, build_fetch("replica-1")).await;
    assert_eq!(reply, StoreReply::Fetched(Some(vec![Some(checksums[0])])));

    let scan = StoreRequest::Scan {
        tag,
        ranges: vec![0..1, 1..2],
        limit: 1,
        verifies_data: false,
        reuse: None,
    };
    let StoreReply::Entries { token: Some(token), .. } =
        query_link(&mut target, Request::Store(scan)).await
    else {
        panic!("the scan has no token");
    };
    let versions = vec![(KEY, BlockRun::Fetched(FetchedRun { fetch: tag, offset: 0, checksums }))];
    let repair = StoreRequest::Repair { tag, token, ranges: Vec::new(), versions };
    query_link(&mut target, Request::Store(repair)).await;
    check_block(&mut target, 1).await;

    // The end of a rebuild closes the copy link, so the next fetch needs a handshake.
    target.send_request(Request::Store(StoreRequest::SetLineage(Lineage::default())));
    let revocations =
        [("replica-1".into(), Revocation { min_serial: 2, ..Default::default() })].into();
    fixture
        .change_assignments(|assignments| assignments.permissions.revocations = revocations)
        .await;
    assert_eq!(query_link(&mut target, build_fetch("replica-1")).await, StoreReply::Fetched(None));
}
