//! A source's `Clone` and the clone's own store never write one directory at the same time.

use std::collections::VecDeque;
use std::time::Instant;

use pipevol_protocol::*;
use pipevol_replication::{
    DirectoryLocks, LinkId, ReplicaAction, ReplicaShard, ReplicaShardConfig,
};
use pipevol_store::disk::{DiskError, DiskRequest};
use pipevol_store::memory_disk::MemoryDisk;
use pipevol_store::{IndexCache, StoreTuning};

const SOURCE: VolumeId = VolumeId(1);
const CLONE: VolumeId = VolumeId(2);
const SNAPSHOT: SnapshotId = SnapshotId(1);

struct Replica {
    shard: ReplicaShard,
    key: ShardKey,
    disk_requests: VecDeque<DiskRequest>,
    responses: Vec<Response>,
}

impl Replica {
    fn new(volume: VolumeId, directory_locks: &DirectoryLocks) -> Self {
        let key = ShardKey { volume, shard: ShardIndex(0) };
        let shard = ReplicaShard::new(ReplicaShardConfig {
            key,
            tuning: StoreTuning::tiny(),
            cache: IndexCache::new(1 << 20),
            directory_locks: directory_locks.clone(),
            random_seed: 0,
            witness: None,
            process_started_at: Instant::now(),
        });
        Self { shard, key, disk_requests: VecDeque::new(), responses: Vec::new() }
    }

    fn send_request(&mut self, now: Instant, message: Request) {
        self.shard.handle_request(now, LinkId(1), Frame { epoch: Epoch(1), message });
        self.collect_actions(now);
    }

    fn send_open(&mut self, now: Instant) {
        let (disk, key, owner) = (DiskId(1), self.key, OwnerId(1));
        let request = OpenRequest { disk, key, owner, discards_damaged: false };
        self.send_request(now, Request::Open(request));
    }

    fn send_clone(&mut self, now: Instant) {
        let request = StoreRequest::Clone { tag: Tag(1), snapshot: SNAPSHOT, volume: CLONE };
        self.send_request(now, Request::Store(request));
    }

    fn collect_actions(&mut self, now: Instant) {
        loop {
            match self.shard.poll_action(now) {
                Some(ReplicaAction::Disk(request)) => self.disk_requests.push_back(request),
                Some(ReplicaAction::Send { frame, .. }) => self.responses.push(frame.message),
                Some(_) => {}
                None if self.shard.poll_timeout().is_none_or(|deadline| deadline > now) => return,
                None => self.shard.handle_timeout(now),
            }
        }
    }

    /// Executes every disk request, and returns the one response that is not `Progress`.
    fn finish_request(&mut self, now: Instant, disk: &mut MemoryDisk) -> Option<Response> {
        while let Some(request) = self.disk_requests.pop_front() {
            let (id, result) = (request.id, disk.execute_request(self.key.shard, request));
            self.shard.handle_disk_completion(now, id, result);
            self.collect_actions(now);
        }
        let mut responses = self.responses.drain(..);
        responses.find(|response| !matches!(response, Response::Store(StoreResponse::Progress(_))))
    }
}

/// Returns an open source with a snapshot, its unopened clone, and their disk.
fn create_replicas(now: Instant) -> (Replica, Replica, MemoryDisk) {
    let (locks, mut disk) = (DirectoryLocks::default(), MemoryDisk::default());
    let mut source = Replica::new(SOURCE, &locks);
    source.send_open(now);
    source.finish_request(now, &mut disk);
    let mutations = vec![Mutation::ChangeCatalog(CatalogChange::CreateSnapshot(SNAPSHOT))];
    let request = StoreRequest::Mutate { first_sequence: Sequence(1), mutations };
    source.send_request(now, Request::Store(request));
    assert!(source.finish_request(now, &mut disk).is_none());
    (source, Replica::new(CLONE, &locks), disk)
}

#[test]
fn open_is_refused_until_the_clone_has_finished_or_failed() {
    for has_disk_error in [false, true] {
        let now = Instant::now();
        let (mut source, mut clone, mut disk) = create_replicas(now);
        source.send_clone(now);
        clone.send_open(now);
        assert!(matches!(clone.finish_request(now, &mut disk), Some(Response::Refused(_))));

        for request in source.disk_requests.drain(..usize::from(has_disk_error)) {
            source.shard.handle_disk_completion(now, request.id, Err(DiskError::NoSpace));
        }
        let response = source.finish_request(now, &mut disk).unwrap();
        assert_eq!(matches!(response, Response::Refused(_)), has_disk_error);
        clone.send_open(now);
        assert!(matches!(clone.finish_request(now, &mut disk), Some(Response::Opened(_))));
    }
}

#[test]
fn late_clone_does_not_write_to_a_store_that_is_opening() {
    let now = Instant::now();
    let (mut source, mut clone, mut disk) = create_replicas(now);
    clone.send_open(now);
    source.send_clone(now);
    assert!(source.disk_requests.is_empty());
    assert!(matches!(source.finish_request(now, &mut disk), Some(Response::Store(_))));
    assert!(matches!(clone.finish_request(now, &mut disk), Some(Response::Opened(_))));
}
