//! Tests of the replica daemon, with real sockets and files.

mod deletion_orders;
mod direct_copies;
mod fixture;
mod identity_files;
mod removed_disks;

use std::fs;
use std::time::Duration;

use pipevol_api::{
    CertificateAuthority, DiskAddition, FaultSettings, IssuedCredential, NodeIdentity, NodeReport,
    NodeRole, ReplicaConfig, ReplicaDeletion, StallKind, StallSettings,
};
use pipevol_node::run_replica;
use pipevol_protocol::*;

use crate::fixture::{Fixture, TestLink, build_identity, build_tls_config, issue_credential};

const VOLUME: VolumeId = VolumeId(1);
const NEIGHBOR: VolumeId = VolumeId(2);

/// Returns the link and its first response.
async fn send_open(
    fixture: &Fixture,
    disk: DiskId,
    volume: VolumeId,
) -> (TestLink, Option<Response>) {
    let credential =
        issue_credential(&fixture.authority, build_identity(NodeRole::Controller), None);
    let link =
        fixture.connect_link(build_tls_config(&credential), fixture.sign_grant(volume, Epoch(1)));
    send_open_on_link(link, disk, volume).await
}

async fn send_open_on_link(
    mut link: TestLink,
    disk: DiskId,
    volume: VolumeId,
) -> (TestLink, Option<Response>) {
    let key = ShardKey { volume, shard: ShardIndex(0) };
    let request = OpenRequest {
        disk,
        key,
        owner: OwnerId(1),
        link_number: 1,
        discards_damaged: false,
        accepts_loss: false,
        version: ProtocolVersion::LATEST,
    };
    link.send_request(Request::Open(request));
    let response = link.find_response(|_| true).await;
    (link, response)
}

async fn open_store(fixture: &Fixture, disk: DiskId, volume: VolumeId) -> (TestLink, OpenedShard) {
    match send_open(fixture, disk, volume).await {
        (link, Some(Response::Opened(opened))) => (link, *opened),
        (_, response) => panic!("unexpected response {response:?}"),
    }
}

fn build_block(index: u64) -> BlockData {
    BlockData::new(index.to_le_bytes().repeat(BLOCK_SIZE / 8).into())
}

async fn wait_for_progress(link: &mut TestLink, predicate: impl Fn(&Progress) -> bool) {
    let found = link.find_response(|response| {
        matches!(response, Response::Store(StoreResponse::Progress(progress)) if predicate(progress))
    });
    found.await.expect("the link was closed");
}

/// Confirms a new store, and writes blocks 1 to `block_count` with one frame each.
async fn write_blocks(link: &mut TestLink, block_count: u64) {
    link.send_request(Request::Confirm);
    for index in 1..=block_count {
        let mutations = vec![Mutation::Write { first_block: index, data: build_block(index) }];
        let request = StoreRequest::Mutate { first_sequence: Sequence(index), mutations };
        link.send_request(Request::Store(request));
    }
    wait_for_progress(link, |progress| progress.held.sequence == Sequence(block_count)).await;
}

async fn check_block(link: &mut TestLink, index: u64) {
    let tag = Tag(index);
    let request = StoreRequest::Read { tag, view: View::Head, range: index..index + 1 };
    link.send_request(Request::Store(request));
    let reply = StoreReply::Blocks([BlockRun::Data(build_block(index))].into());
    let is_reply = |response: &_| matches!(response, &Response::Store(StoreResponse::Reply { .. }));
    let expected = Response::Store(StoreResponse::Reply { tag, reply });
    assert_eq!(link.find_response(is_reply).await, Some(expected));
}

async fn check_start_error(config: ReplicaConfig, expected_text: &str) {
    let message = run_replica(config, async {}).await.unwrap_err().to_string();
    assert!(message.contains(expected_text), "{message}");
}

#[tokio::test]
async fn restart_keeps_data_and_proves_continuity_only_with_the_witness() {
    let mut fixture = Fixture::new().await;
    let disks = fixture.start_daemon().await.disks;
    for disk in &disks {
        write_blocks(&mut open_store(&fixture, disk.id, VOLUME).await.0, 300).await;
    }
    for expected in [Continuity::ProcessCrash, Continuity::Unproven] {
        fixture.stop_daemon().await;
        if expected == Continuity::Unproven {
            fs::remove_dir_all(fixture.config.witness_dir.as_ref().unwrap()).unwrap();
        }
        fixture.start_daemon().await;
        for disk in &disks {
            let (mut link, opened) = open_store(&fixture, disk.id, VOLUME).await;
            assert_eq!(
                (opened.continuity, opened.state.position.sequence),
                (expected, Sequence(300))
            );
            check_block(&mut link, 300).await;
        }
    }
}

#[tokio::test]
async fn witness_that_has_missed_a_run_of_the_store_proves_nothing() {
    let mut fixture = Fixture::new().await;
    let disk = fixture.start_daemon().await.disks[1].id;
    write_blocks(&mut open_store(&fixture, disk, VOLUME).await.0, 300).await;
    let first_directory = fixture.config.witness_dir.clone().unwrap();
    for directory in [first_directory.with_extension("other"), first_directory] {
        fixture.stop_daemon().await;
        fixture.config.witness_dir = Some(directory);
        fixture.start_daemon().await;
        assert_eq!(open_store(&fixture, disk, VOLUME).await.1.continuity, Continuity::Unproven);
    }
}

#[tokio::test]
async fn frames_beyond_one_turn_are_all_answered() {
    let mut fixture = Fixture::new().await;
    let disk = fixture.start_daemon().await.disks[0].id;
    let (mut link, _) = open_store(&fixture, disk, VOLUME).await;
    (0..20_000).for_each(|_| link.send_request(Request::Ping));
    for _ in 0..20_000 {
        assert!(link.find_response(|response| *response == Response::Pong).await.is_some());
    }
}

#[tokio::test]
async fn wiped_disk_gets_a_new_id_and_refuses_the_old_one() {
    let mut fixture = Fixture::new().await;
    let old_disks = fixture.start_daemon().await.disks;
    fixture.stop_daemon().await;
    fs::remove_dir_all(&fixture.config.data_dirs[0]).unwrap();
    let disks = fixture.start_daemon().await.disks;
    assert!(disks[0].id != old_disks[0].id && disks[1].id == old_disks[1].id);
    let (_, response) = send_open(&fixture, old_disks[0].id, VOLUME).await;
    assert_eq!(response, Some(Response::Refused(Refusal::UnknownDisk)));
}

#[tokio::test]
async fn locked_copied_and_foreign_disks_are_refused() {
    let mut fixture = Fixture::new().await;
    fixture.start_daemon().await;
    let config = fixture.config.clone();
    check_start_error(config.clone(), "another process is using it").await;
    let copy = config.data_dirs[0].with_file_name("copy");
    fs::create_dir(&copy).unwrap();
    fs::copy(config.data_dirs[0].join("identity.0"), copy.join("identity.0")).unwrap();
    check_start_error(ReplicaConfig { data_dirs: vec![copy], ..config }, "a copy of that disk")
        .await;
    fixture.stop_daemon().await;
    fixture.config.cluster.id = ClusterId(2);
    check_start_error(fixture.config.clone(), "it belongs to cluster").await;
}

#[tokio::test]
async fn unusable_disk_does_not_stop_the_other() {
    let mut fixture = Fixture::new().await;
    fs::write(&fixture.config.data_dirs[0], "not a directory").unwrap();
    let disks = fixture.start_daemon().await.disks;
    assert!(matches!(&disks[..], [disk] if disk.path == fixture.config.data_dirs[1]));
}

#[tokio::test]
async fn deletion_removes_only_the_ordered_replica() {
    let mut fixture = Fixture::new().await;
    let disks = fixture.start_daemon().await.disks;
    let (disk, other_disk) = (disks[1].id, disks[0].id);
    let mut links = Vec::new();
    for (disk, volume) in [(disk, VOLUME), (disk, NEIGHBOR), (other_disk, VOLUME)] {
        links.push(open_store(&fixture, disk, volume).await.0);
        write_blocks(links.last_mut().unwrap(), 5).await;
    }
    let count_volumes =
        |report: &pipevol_api::NodeReport| [0, 1].map(|index| report.disks[index].volumes.len());
    fixture.wait_for_report(|report| count_volumes(report) == [1, 2]).await;

    let deletion = ReplicaDeletion { disk, volume: VOLUME, marker: None };
    let report =
        fixture.change_assignments(|assignments| assignments.deletions.push(deletion)).await;
    assert_eq!(report.disks[1].volumes, [NEIGHBOR].into());
    assert_eq!(links[0].find_response(|_| false).await, None);
    assert_eq!(send_open(&fixture, disk, VOLUME).await.1, None);
    let witnesses = fixture.config.witness_dir.as_ref().unwrap().join(disk.to_string());
    assert_eq!([VOLUME, NEIGHBOR].map(|id| witnesses.join(id.to_string()).exists()), [false, true]);
    check_block(&mut links[1], 5).await;
    check_block(&mut links[2], 5).await;

    fixture.change_assignments(|assignments| assignments.deletions.clear()).await;
    assert_eq!(open_store(&fixture, disk, VOLUME).await.1.state.position, Position::default());
}

#[tokio::test]
async fn disk_serves_without_a_manager_only_if_it_has_never_left_the_node() {
    let mut fixture = Fixture::new().await;
    let disks = fixture.start_daemon().await.disks;
    fixture.stop_daemon().await;
    let path = fixture.config.data_dirs.pop().unwrap();
    fixture.start_daemon().await;
    fixture.stop_daemon().await;
    fixture.config.data_dirs.push(path);
    let _manager = fixture.start_daemon_without_manager().await;
    open_store(&fixture, disks[0].id, VOLUME).await;
    assert_eq!(send_open(&fixture, disks[1].id, VOLUME).await.1, None);
}

#[tokio::test]
async fn duplicate_disk_loses_its_links_and_accepts_no_new_one() {
    let mut fixture = Fixture::new().await;
    let disk = fixture.start_daemon().await.disks[0].id;
    let mut link = open_store(&fixture, disk, VOLUME).await.0;
    write_blocks(&mut link, 5).await;
    fixture.change_assignments(|assignments| _ = assignments.permissions.disks.remove(&disk)).await;
    assert_eq!(link.find_response(|_| false).await, None);
    assert_eq!(send_open(&fixture, disk, VOLUME).await.1, None);
    fixture.change_assignments(|assignments| _ = assignments.permissions.disks.insert(disk)).await;
    check_block(&mut open_store(&fixture, disk, VOLUME).await.0, 5).await;
}

#[tokio::test]
async fn faults_apply_only_if_enabled_at_start_and_do_not_delay_the_shutdown() {
    let mut fixture = Fixture::new().await;
    let disk = fixture.start_daemon().await.disks[0].id;
    fixture.change_assignments(|assignments| assignments.faults.io_error_rate = 1.0).await;
    write_blocks(&mut open_store(&fixture, disk, VOLUME).await.0, 5).await;
    fixture.stop_daemon().await;

    fixture.config.fault_injection = true;
    assert!(fixture.start_daemon().await.allows_fault_injection);
    let (_, response) = send_open(&fixture, disk, VOLUME).await;
    assert!(matches!(response, Some(Response::Refused(Refusal::Store(StoreError::Io(_))))));
    fixture.change_assignments(|assignments| assignments.faults = FaultSettings::default()).await;
    check_block(&mut open_store(&fixture, disk, VOLUME).await.0, 5).await;

    let (mut link, _) = open_store(&fixture, disk, NEIGHBOR).await;
    let stall = StallSettings { kind: StallKind::Flush, duration_us: 1 << 40, period_us: 1 << 40 };
    fixture.change_assignments(|assignments| assignments.faults.stall = Some(stall)).await;
    write_blocks(&mut link, 5).await;
    fixture.stop_daemon().await;
}

#[tokio::test]
async fn idle_store_learns_that_its_disk_is_full_and_that_it_has_space_again() {
    let mut fixture = Fixture::new().await;
    fixture.config.capacity_bytes = Some(256 << 20);
    let disk = fixture.start_daemon().await.disks[1].id;
    let (mut link, opened) = open_store(&fixture, disk, VOLUME).await;
    assert!(!opened.space.is_full);
    let directory = fixture.config.data_dirs[1].join(format!("volumes/{NEIGHBOR}/0"));
    fs::create_dir_all(&directory).unwrap();
    let segment = fs::File::create(directory.join("0.segment")).unwrap();
    rustix::fs::fallocate(segment, rustix::fs::FallocateFlags::empty(), 0, 256 << 20).unwrap();
    wait_for_progress(&mut link, |progress| progress.space.is_full).await;
    let deletion = ReplicaDeletion { disk, volume: NEIGHBOR, marker: None };
    fixture.change_assignments(|assignments| assignments.deletions.push(deletion)).await;
    wait_for_progress(&mut link, |progress| !progress.space.is_full).await;
}

#[tokio::test]
async fn link_needs_a_current_controller_certificate_of_this_cluster() {
    let mut fixture = Fixture::new().await;
    let disk = fixture.start_daemon().await.disks[0].id;
    let controller = build_identity(NodeRole::Controller);
    let expired = issue_credential(&fixture.authority, controller.clone(), Some(Duration::ZERO));
    let foreign = issue_credential(&CertificateAuthority::generate(), controller, None);
    let foreign = IssuedCredential { ca_certificate: expired.ca_certificate.clone(), ..foreign };
    let replica = issue_credential(&fixture.authority, build_identity(NodeRole::Replica), None);
    // Validity has a resolution of one second.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let mut configs = Vec::from([&expired, &foreign, &replica].map(build_tls_config));
    let mut anonymous = build_tls_config(&replica);
    let builder = rustls::ClientConfig::builder_with_provider(anonymous.crypto_provider().clone())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(rustls::RootCertStore::empty());
    anonymous.client_auth_cert_resolver = builder.with_no_client_auth().client_auth_cert_resolver;
    configs.push(anonymous);
    for config in configs {
        let link = fixture.connect_link(config, fixture.sign_grant(VOLUME, Epoch(1)));
        assert_eq!(send_open_on_link(link, disk, VOLUME).await.1, None);
    }
    open_store(&fixture, disk, VOLUME).await;
}

#[tokio::test]
async fn grant_opens_one_volume_in_one_epoch_for_one_node_until_its_removal() {
    let mut fixture = Fixture::new().await;
    fixture.config.cluster.encrypt_loopback = true;
    let disk = fixture.start_daemon().await.disks[0].id;
    let assert_refused = |response: Option<Response>, expected_cause: &str| {
        let Some(Response::Refused(refusal)) = response else { panic!("{response:?}") };
        assert!(refusal.to_string().contains(expected_cause), "{refusal}");
    };
    for (name, grant) in [
        ("controller-1", Vec::new()),
        ("controller-1", fixture.sign_grant(NEIGHBOR, Epoch(1))),
        ("controller-1", fixture.sign_grant(VOLUME, Epoch(0))),
        ("controller-2", fixture.sign_grant(VOLUME, Epoch(1))),
    ] {
        let identity = NodeIdentity { name: name.into(), ..build_identity(NodeRole::Controller) };
        let config = build_tls_config(&issue_credential(&fixture.authority, identity, None));
        let link = fixture.connect_link(config, grant);
        assert_refused(send_open_on_link(link, disk, VOLUME).await.1, "no grant");
    }
    write_blocks(&mut open_store(&fixture, disk, VOLUME).await.0, 300).await;
    let revocations =
        [("controller-1".into(), pipevol_api::Revocation { min_serial: 2, ..Default::default() })]
            .into();
    fixture
        .change_assignments(|assignments| assignments.permissions.revocations = revocations)
        .await;
    assert_refused(send_open(&fixture, disk, VOLUME).await.1, "was removed");
    fixture.stop_daemon().await;
    let _manager = fixture.start_daemon_without_manager().await;
    assert_refused(send_open(&fixture, disk, VOLUME).await.1, "was removed");
}

#[tokio::test]
async fn disk_is_added_again_while_its_removal_is_unfinished() {
    let mut fixture = Fixture::new().await;
    let disk = fixture.start_daemon().await.disks.remove(1);
    let path = fixture.config.data_dirs[1].clone();
    let _link = open_store(&fixture, disk.id, VOLUME).await;
    fixture
        .change_assignments(|assignments| {
            assignments.removed_disks = vec![(disk.id, path.clone())];
            assignments.disk_additions = vec![DiskAddition { path, version: assignments.version }];
        })
        .await;
    let has_disk = |report: &NodeReport| report.disks.iter().any(|other| other.id == disk.id);
    tokio::time::sleep(Duration::from_millis(200)).await;
    let report = fixture
        .wait_for_report(|report| has_disk(report) || !report.failed_disk_additions.is_empty())
        .await;
    assert_eq!(report.failed_disk_additions, []);
    fixture.stop_daemon().await;
}
