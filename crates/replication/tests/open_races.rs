//! An `Open` that races a `Clone` into its directory, a newer link or an inspection, and the load reports
//! of an open link.

use std::collections::VecDeque;
use std::time::Instant;

use pipevol_protocol::*;
use pipevol_replication::{
    DirectoryLocks, LinkId, ReplicaAction, ReplicaShard, ReplicaShardConfig,
};
use pipevol_store::disk::{DiskError, DiskRequest, FileId};
use pipevol_store::memory_disk::MemoryDisk;
use pipevol_store::{IndexCache, StoreTuning};

const SOURCE: VolumeId = VolumeId(1);
const CLONE: VolumeId = VolumeId(2);
const SNAPSHOT: SnapshotId = SnapshotId(1);

struct Replica {
    shard: ReplicaShard,
    key: ShardKey,
    now: Instant,
    disk_requests: VecDeque<DiskRequest>,
    responses: Vec<Response>,
    summaries: Vec<Result<StoreSummary, StoreError>>,
}

impl Replica {
    fn new(volume: VolumeId, directory_locks: &DirectoryLocks) -> Self {
        let key = ShardKey { volume, shard: ShardIndex(0) };
        let now = Instant::now();
        let shard = ReplicaShard::new(ReplicaShardConfig {
            staging_ring: None,
            key,
            tuning: StoreTuning::tiny(),
            cache: IndexCache::new(1 << 20),
            maintenance_budget: Default::default(),
            load_meters: Default::default(),
            space_budget: Default::default(),
            directory_locks: directory_locks.clone(),
            random_seed: 0,
            witness: Default::default(),
        });
        Self {
            shard,
            key,
            now,
            disk_requests: VecDeque::new(),
            responses: Vec::new(),
            summaries: Vec::new(),
        }
    }

    fn send_request(&mut self, message: Request) {
        self.shard.handle_request(self.now, LinkId(1), Frame::new(Epoch(1), message));
        self.collect_actions();
    }

    fn send_open(&mut self) {
        let (disk, key, owner) = (DiskId(1), self.key, OwnerId(1));
        let request = OpenRequest {
            disk,
            key,
            owner,
            link_number: 1,
            discards_damaged: false,
            accepts_loss: false,
            version: ProtocolVersion::LATEST,
        };
        self.send_request(Request::Open(request));
    }

    fn start_inspection(&mut self) {
        self.shard.inspect_store(self.now);
        self.collect_actions();
    }

    fn send_clone(&mut self) {
        let request = StoreRequest::Clone { tag: Tag(1), snapshot: SNAPSHOT, volume: CLONE };
        self.send_request(Request::Store(request));
    }

    /// Advances the clock until the shard waits for the disk or is idle.
    fn collect_actions(&mut self) {
        loop {
            match self.shard.poll_action(self.now) {
                Some(ReplicaAction::Disk(request)) => self.disk_requests.push_back(request),
                Some(ReplicaAction::Send { frame, .. }) => self.responses.push(frame.message),
                Some(ReplicaAction::PublishSummary(summary)) => self.summaries.push(summary),
                Some(_) => {}
                None if !self.disk_requests.is_empty() => return,
                None => {
                    let Some(deadline) = self.shard.poll_timeout() else { return };
                    self.now = self.now.max(deadline);
                    self.shard.handle_timeout(self.now);
                }
            }
        }
    }

    /// Executes every disk request, and returns the one response that is not `Progress`.
    fn finish_request(&mut self, disk: &mut MemoryDisk) -> Option<Response> {
        while let Some(request) = self.disk_requests.pop_front() {
            let (id, result) = (request.id, disk.execute_request(self.key.shard, request));
            self.shard.handle_disk_completion(self.now, id, result);
            self.collect_actions();
        }
        let mut responses = self.responses.drain(..);
        responses.find(|response| !matches!(response, Response::Store(StoreResponse::Progress(_))))
    }
}

/// Returns an open source with a snapshot, its unopened clone, and their disk.
fn create_replicas() -> (Replica, Replica, MemoryDisk) {
    let (locks, mut disk) = (DirectoryLocks::default(), MemoryDisk::default());
    let mut source = Replica::new(SOURCE, &locks);
    source.send_open();
    source.finish_request(&mut disk);
    let mutations = vec![Mutation::ChangeCatalog(CatalogChange::CreateSnapshot(SNAPSHOT))];
    let request = StoreRequest::Mutate { first_sequence: Sequence(1), mutations };
    source.send_request(Request::Store(request));
    assert!(source.finish_request(&mut disk).is_none());
    (source, Replica::new(CLONE, &locks), disk)
}

#[test]
fn reads_of_a_background_view_are_reported_as_copies() {
    let (mut replica, _, mut disk) = create_replicas();
    let view = View::Snapshot(SNAPSHOT);
    let mut read_block = |replica: &mut Replica, view| {
        replica.now += std::time::Duration::from_secs(1);
        replica.send_request(Request::Store(StoreRequest::Read { tag: Tag(1), view, range: 0..1 }));
        match replica.finish_request(&mut disk) {
            Some(Response::Load(report)) => Some(report.link),
            _ => None,
        }
    };
    assert_eq!(read_block(&mut replica, view), None);
    replica.send_request(Request::SetBackgroundViews(vec![view]));
    let load = read_block(&mut replica, view).unwrap();
    assert!(load.copy_bytes_per_second > 0 && !load.has_active_tenant, "{load:?}");
    assert_eq!(read_block(&mut replica, View::Head), None);
}

#[test]
fn open_is_refused_until_the_clone_has_finished_or_failed() {
    for has_disk_error in [false, true] {
        let (mut source, mut clone, mut disk) = create_replicas();
        source.send_clone();
        clone.send_open();
        assert!(matches!(clone.finish_request(&mut disk), Some(Response::Refused(_))));

        for request in source.disk_requests.drain(..usize::from(has_disk_error)) {
            source.shard.handle_disk_completion(source.now, request.id, Err(DiskError::Device));
        }
        source.collect_actions();
        let response = source.finish_request(&mut disk).unwrap();
        assert_eq!(matches!(response, Response::Refused(_)), has_disk_error);
        clone.send_open();
        assert!(matches!(clone.finish_request(&mut disk), Some(Response::Opened(_))));
    }
}

#[test]
fn late_clone_does_not_write_to_a_store_that_is_opening() {
    let (mut source, mut clone, mut disk) = create_replicas();
    clone.send_open();
    source.send_clone();
    assert!(source.disk_requests.is_empty());
    assert!(matches!(source.finish_request(&mut disk), Some(Response::Store(_))));
    assert!(matches!(clone.finish_request(&mut disk), Some(Response::Opened(_))));
}

#[test]
fn delayed_open_does_not_displace_a_newer_link() {
    let (mut replica, _, mut disk) = create_replicas();
    let (key, owner) = (replica.key, OwnerId(1));
    let request = OpenRequest {
        disk: DiskId(1),
        key,
        owner,
        link_number: 0,
        discards_damaged: false,
        accepts_loss: false,
        version: ProtocolVersion::LATEST,
    };
    let frame = Frame::new(Epoch(1), Request::Open(request));
    replica.shard.handle_request(replica.now, LinkId(2), frame);
    replica.collect_actions();
    assert!(matches!(replica.finish_request(&mut disk), Some(Response::Refused(_))));
    replica.send_request(Request::Ping);
    assert_eq!(replica.finish_request(&mut disk), Some(Response::Pong));
}

/// Inspects `volume` in a new process, and checks that no file changes.
fn inspect_store(volume: VolumeId, disk: &mut MemoryDisk) -> Result<StoreSummary, StoreError> {
    let mut replica = Replica::new(volume, &DirectoryLocks::default());
    let key = replica.key;
    let read_contents = |disk: &MemoryDisk| {
        let files = disk.list_files(key).into_iter().map(|info| disk.read_file(key, info.file));
        (disk.list_directories(), Vec::from_iter(files))
    };
    let expected = read_contents(disk);
    replica.start_inspection();
    replica.finish_request(disk);
    assert_eq!((read_contents(disk), replica.summaries.len()), (expected, 1));
    replica.summaries.remove(0)
}

#[test]
fn inspection_reports_an_absent_an_intact_and_a_damaged_store() {
    let (mut source, _, mut disk) = create_replicas();
    assert_eq!(inspect_store(CLONE, &mut disk), Ok(StoreSummary::default()));
    let record_copy = EncodedRecordCopy::new(&RecordCopy::default());
    source.send_request(Request::Store(StoreRequest::SetRecordCopy(record_copy.clone())));
    let expected =
        Ok(StoreSummary { fence_epoch: Epoch(1), record_copy, ..StoreSummary::default() });
    // The copy is first in the log, and then in the manifest.
    disk.execute_request(source.key.shard, source.disk_requests[0].clone()).unwrap();
    assert_eq!(inspect_store(SOURCE, &mut disk), expected);
    source.send_clone();
    source.finish_request(&mut disk);
    assert_eq!(inspect_store(SOURCE, &mut disk), expected);
    assert_eq!(inspect_store(CLONE, &mut disk), Ok(StoreSummary::default()));
    disk.delete_file(source.key, FileId::from_file_name("0.manifest").unwrap());
    assert_eq!(inspect_store(SOURCE, &mut disk), expected);
    disk.delete_file(source.key, FileId::from_file_name("3.manifest").unwrap());
    assert!(matches!(inspect_store(SOURCE, &mut disk), Err(StoreError::Damaged(_))));
}

#[test]
fn stalled_inspection_affects_neither_a_clone_nor_an_open() {
    let (mut source, mut clone, mut disk) = create_replicas();
    clone.start_inspection();
    let stalled = clone.disk_requests.pop_front().unwrap();
    source.send_clone();
    source.finish_request(&mut disk);
    clone.send_open();
    clone.disk_requests.push_front(stalled);
    let Some(Response::Opened(opened)) = clone.finish_request(&mut disk) else { panic!() };
    assert_eq!(opened.state.position.sequence, Sequence(1));
    assert_eq!(clone.summaries.pop().unwrap().unwrap().fence_epoch, Epoch(1));
}

#[test]
fn write_that_waits_for_space_delays_neither_an_open_nor_a_stop() {
    let (mut replica, _, mut disk) = create_replicas();

    let send_blocked_write = |replica: &mut Replica, disk: &mut MemoryDisk| {
        let data = BlockData::new(vec![1; BLOCK_SIZE].into());
        let mutations = vec![Mutation::Write { first_block: 0, data }];
        replica.send_request(Request::Store(StoreRequest::Mutate {
            first_sequence: Sequence(2),
            mutations,
        }));
        disk.set_capacity_bytes(0);
        for request in std::mem::take(&mut replica.disk_requests) {
            let (id, result) = (request.id, disk.execute_request(replica.key.shard, request));
            replica.shard.handle_disk_completion(replica.now, id, result);
        }
        disk.set_capacity_bytes(u64::MAX);
    };
    replica.send_request(Request::Confirm);
    send_blocked_write(&mut replica, &mut disk);
    replica.shard.handle_link_closed(LinkId(1));
    replica.send_open();
    let Some(Response::Opened(opened)) = replica.finish_request(&mut disk) else { panic!() };
    assert_eq!(
        (opened.state.position.sequence, opened.continuity),
        (Sequence(1), Continuity::ProcessCrash)
    );
    send_blocked_write(&mut replica, &mut disk);
    replica.shard.stop(replica.now);
    replica.collect_actions();
    assert!(replica.shard.is_stopped());
}
