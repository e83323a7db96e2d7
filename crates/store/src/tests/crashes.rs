//! Compares the store with the model while disk requests complete in random order, and crashes,
//! power loss and I/O errors interrupt it, recovery included.

use std::collections::BTreeMap;

use pipevol_protocol::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::driver::{ALL_BLOCKS, Driver, KEY, TAG, build_options};
use super::model::Model;
use super::workload::Workload;
use crate::disk::{DiskOperation, FileKind};
use crate::memory_disk::MemoryDisk;
use crate::staging::StagingRing;
use crate::{StoreEvent, StoreOptions, StoreTuning};

/// The staging ring moves through these sizes, so that faults meet its growth and its release.
const RING_CHUNK_COUNTS: [usize; 5] = [6, 14, 3, 8, 0];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    ProcessCrash,
    PowerLoss,
    IoError,
}

const FAULTS: [Fault; 3] = [Fault::ProcessCrash, Fault::PowerLoss, Fault::IoError];

#[derive(Default)]
struct ExpectedClone {
    /// One for each attempt up to the first that was answered.
    candidates: Vec<Model>,
    is_confirmed: bool,
}

struct Scenario {
    driver: Driver,
    workload: Workload,
    is_open: bool,
    expects_failure: bool,
    has_failed_index_read: bool,
    /// The model after each change since the store opened. A crash must leave one of them.
    history: Vec<Model>,
    /// The lowest indexes in `history` that a process crash and a power loss may leave.
    held_index: usize,
    durable_index: usize,
    /// The lowest durable index that answers every `Sync` so far.
    sync_index: usize,
    /// The unanswered requests, each with the index in `history` that it saw or made.
    outstanding: BTreeMap<Tag, (StoreRequest, usize)>,
    clones: BTreeMap<VolumeId, ExpectedClone>,
    request_count: u64,
    step_count: usize,
    sent_data_bytes: u64,
}

pub fn choose_options(random: &mut SmallRng) -> StoreOptions {
    let mut tuning = build_tuning();
    (tuning.min_memtable_entries, tuning.max_memtable_entries) =
        *[(2, 3), (6, 6), (16, 256)].choose(random).unwrap();
    (tuning.page_entries, tuning.partition_pages) =
        *[(2, 6), (3, 40), (8, 8)].choose(random).unwrap();
    build_options(tuning, *[0, 40_000, 1 << 22].choose(random).unwrap())
}

/// The index of the first of `models` that the store equals.
fn find_model(driver: &mut Driver, models: &[Model]) -> Option<usize> {
    let (scan, store) = (driver.scan_store().unwrap(), &driver.store);
    models.iter().position(|model| {
        (&model.state, model.fence) == (&store.get_state(), store.get_fence())
            && model.record_copy == store.get_record_copy()
            && model.list_entries(&ALL_BLOCKS).eq(scan.entries.iter().copied())
            && model.list_lost_ranges(&[ALL_BLOCKS]) == scan.lost_ranges
    })
}

/// Deletes all data, and checks that no slot or index page has leaked.
pub fn check_space_returns(driver: &mut Driver) {
    let snapshots = driver.store.get_state().catalog.snapshots.into_iter();
    let deletions =
        snapshots.map(|(id, _)| Mutation::ChangeCatalog(CatalogChange::DeleteSnapshot(id)));
    driver.apply_mutations([Mutation::Trim(ALL_BLOCKS)]);
    driver.wait_until_idle();
    driver.apply_mutations(deletions);
    driver.wait_until_idle();
    assert_eq!([FileKind::Segment, FileKind::Index].map(|kind| driver.list_files(kind)), [[], []]);
}

impl Scenario {
    fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut options = choose_options(&mut random);
        options.tuning.uses_journal = !seed.is_multiple_of(3);
        options.tuning.writeback_window_blocks = [4, 1024][seed as usize % 2];
        options.staging_ring = (seed % 5 < 4).then(|| StagingRing::create_tiny(DiskId(3)));
        Self {
            driver: Driver::new(MemoryDisk::default(), options),
            workload: Workload::new(random),
            is_open: false,
            expects_failure: false,
            has_failed_index_read: false,
            history: vec![Model::default()],
            held_index: 0,
            durable_index: 0,
            sync_index: 0,
            outstanding: BTreeMap::new(),
            clones: BTreeMap::new(),
            request_count: 0,
            step_count: 0,
            sent_data_bytes: 0,
        }
    }

    /// `choose_fault` is asked before each disk request completes.
    fn run_requests(
        &mut self,
        count: u64,
        mut choose_fault: impl FnMut(&mut Self) -> Option<Fault>,
    ) {
        loop {
            let has_pending = !self.driver.pending.is_empty();
            match self.workload.random.random_range(0..20) {
                0..3 if self.is_open && self.request_count < count => self.send_request(),
                3 if !has_pending || self.workload.random.random_ratio(1, 10) => {
                    self.driver.collect_outputs();
                    if !self.driver.fire_timeout()
                        && self.driver.pending.is_empty()
                        && self.request_count >= count
                    {
                        break;
                    }
                }
                4 => self.driver.store.handle_timeout(self.driver.now),
                _ if has_pending => {
                    let fault = choose_fault(self);
                    self.finish_disk_request(fault);
                }
                _ => continue,
            }
            self.driver.collect_outputs();
            while let Some(event) = self.driver.events.pop_front() {
                self.check_event(event);
            }
        }
        assert!(self.is_open && self.outstanding.is_empty(), "unanswered: {:?}", self.outstanding);
        assert!(self.durable_index >= self.sync_index);
    }

    /// Valid for a run without faults.
    fn has_run_all_background_work(&self) -> bool {
        let snapshot_counts = self.history.iter().map(|model| model.state.catalog.snapshots.len());
        let written_data_bytes = self.driver.io_counts[FileKind::Segment as usize].written_bytes;
        !self.clones.is_empty()
            && !snapshot_counts.is_sorted()
            && written_data_bytes > self.sent_data_bytes
    }

    fn send_request(&mut self) {
        self.request_count += 1;
        let mut model = self.history[self.history.len() - 1].clone();
        let mut request = self.workload.generate_request(&model, Tag(self.request_count));
        Request::Store(request.clone())
            .visit_data(|data| self.sent_data_bytes += data.bytes.len() as u64);
        match &request {
            StoreRequest::Mutate { mutations, .. } => {
                for mutation in mutations {
                    model.apply_mutation(mutation);
                    self.history.push(model.clone());
                }
            }
            StoreRequest::Sync { through } => {
                let position = Position { sequence: *through, ..model.state.position };
                self.sync_index = self.sync_index.max(self.find_index(position));
            }
            StoreRequest::Clone { snapshot, volume, .. } => {
                let clone = self.clones.entry(*volume).or_default();
                clone
                    .candidates
                    .extend((!clone.is_confirmed).then(|| model.derive_clone(*snapshot)));
            }
            _ if model.apply_request(&request) => self.history.push(model),
            _ => {}
        }
        if let Some(tag) = request.get_tag_mut().copied() {
            self.outstanding.insert(tag, (request.clone(), self.history.len() - 1));
        }
        match self.request_count % 3 {
            0 => self.driver.store.handle_request(self.driver.now, request),
            _ => {
                let (request, copies) = self.driver.copy_request(request);
                self.driver.store.handle_copied_request(self.driver.now, request, copies);
            }
        }
    }

    fn finish_disk_request(&mut self, fault: Option<Fault>) {
        self.step_count += 1;
        let chunk_count = RING_CHUNK_COUNTS[self.step_count / 32 % RING_CHUNK_COUNTS.len()];
        self.driver.options.staging_ring.iter().for_each(|ring| ring.resize_tiny(chunk_count));
        if let Some(fault @ (Fault::ProcessCrash | Fault::PowerLoss)) = fault {
            return self.restart_store(fault == Fault::PowerLoss);
        }
        let (driver, random) = (&mut self.driver, &mut self.workload.random);
        // The bias towards recent requests leaves some pending across whole checkpoints.
        let index = (0..3).map(|_| random.random_range(0..driver.pending.len())).max().unwrap();
        let request = driver.pending.remove(index);
        if let DiskOperation::Write { file, .. }
        | DiskOperation::WriteRuns { file, .. }
        | DiskOperation::PunchHole { file, .. } = request.operation
        {
            let is_shared = driver
                .disk
                .list_files(request.key)
                .iter()
                .any(|info| info.file == file && info.link_count > 1);
            assert!(!is_shared, "{file:?} was changed while it had several links");
        }
        let read_kind = match request.operation {
            DiskOperation::Read { file, .. } => Some(file.kind),
            _ => None,
        };
        // A reply reports a failed read of data, and the second one of an index object. Other tests cover those.
        let is_reported = read_kind == Some(FileKind::Segment)
            || (read_kind == Some(FileKind::Index) && self.has_failed_index_read);
        if fault.is_none() || (is_reported && self.is_open) {
            return driver.complete_request(request);
        }
        self.has_failed_index_read |= read_kind == Some(FileKind::Index);
        self.expects_failure |= !matches!(read_kind, Some(FileKind::Index | FileKind::Segment));
        let (key, id) = (request.key, request.id);
        let result = driver.disk.fail_request(request, random);
        driver.deliver_result(key, id, result);
    }

    fn restart_store(&mut self, loses_power: bool) {
        let (mut disk, random) = (std::mem::take(&mut self.driver.disk), &mut self.workload.random);
        self.driver.pending.drain(..).for_each(|request| disk.interrupt_request(request, random));
        if loses_power {
            disk.lose_power(random);
            self.driver.options.staging_ring.iter().for_each(|ring| ring.remove_volume(KEY.volume));
        }
        if loses_power | std::mem::take(&mut self.expects_failure) {
            self.held_index = self.durable_index;
        }
        self.driver = Driver::new(disk, self.driver.options.clone());
        self.outstanding.clear();
        (self.is_open, self.has_failed_index_read) = (false, false);
    }

    fn find_index(&self, position: Position) -> usize {
        self.history.partition_point(|model| model.state.position < position)
    }

    fn check_event(&mut self, event: StoreEvent) {
        match event {
            StoreEvent::Opened => self.check_recovered_state(),
            StoreEvent::Failed(error) => {
                assert!(self.expects_failure && matches!(error, StoreError::Io(_)), "{error}");
                self.restart_store(false);
            }
            StoreEvent::Response(StoreResponse::Progress(progress)) => {
                self.held_index = self.held_index.max(self.find_index(progress.held));
                self.durable_index = self.durable_index.max(self.find_index(progress.durable));
            }
            StoreEvent::Response(StoreResponse::Reply { tag, mut reply }) => {
                if let StoreReply::Entries { token, .. } = &mut reply
                    && self.has_failed_index_read
                {
                    token.get_or_insert_default();
                }
                self.check_reply(tag, &reply)
            }
        }
    }

    fn check_reply(&mut self, tag: Tag, reply: &StoreReply) {
        let (request, index) = self.outstanding.remove(&tag).expect("a reply has a request");
        // Usage is not measured on one cut, so it is exact only without concurrent changes.
        if matches!(request, StoreRequest::GetUsage { .. }) && index + 1 < self.history.len() {
            return;
        }
        assert!(self.history[index].allows_reply(&request, reply), "{request:?} got {reply:?}");
        match request {
            StoreRequest::SyncAll { .. } => {
                self.durable_index = self.durable_index.max(index);
                self.held_index = self.held_index.max(index);
            }
            StoreRequest::Repair { .. } | StoreRequest::SetLostRange { .. } => {
                self.held_index = self.held_index.max(index)
            }
            StoreRequest::Clone { volume, .. } => {
                self.clones.get_mut(&volume).unwrap().is_confirmed = true
            }
            StoreRequest::Read { .. } | StoreRequest::Scan { .. } => {
                let held = self.driver.store.get_progress().held;
                let model =
                    self.history[..=index].iter().rfind(|model| model.state.position <= held);
                assert!(
                    model.unwrap().allows_reply(&request, reply),
                    "{request:?} saw an unheld change"
                );
            }
            _ => {}
        }
    }

    /// Examines a copy of the disk after power loss, since `Opened` promises durability.
    fn check_recovered_state(&mut self) {
        let mut copy = self.open_copy(KEY.volume);
        assert_eq!(copy.store.get_state(), self.driver.store.get_state());
        let index = find_model(&mut copy, &self.history[self.held_index..]);
        let index = self.held_index + index.expect("recovery left no acknowledged prefix");
        self.history = vec![self.history.swap_remove(index)];
        (self.held_index, self.durable_index, self.sync_index, self.is_open) = (0, 0, 0, true);
    }

    fn open_copy(&mut self, volume: VolumeId) -> Driver {
        let (mut disk, key) = (self.driver.disk.clone(), ShardKey { volume, ..KEY });
        disk.lose_power(&mut self.workload.random);
        if key != KEY && self.workload.random.random() {
            disk.delete_directory(KEY);
        }
        Driver::open(disk, StoreOptions { key, staging_ring: None, ..self.driver.options.clone() })
            .unwrap()
    }

    fn check_final_state(mut self) {
        // An idle store has synced everything.
        self.held_index = self.history.len() - 1;
        self.check_recovered_state();
        let model = &self.history[0];
        for since in (0..model.state.position.sequence.0).step_by(37).map(Sequence) {
            let request = StoreRequest::ListChanged { tag: TAG, since, range: ALL_BLOCKS };
            let reply = self.driver.send_request(request.clone()).unwrap().unwrap();
            assert!(model.allows_reply(&request, &reply), "{request:?} got {reply:?}");
        }
        check_space_returns(&mut self.driver);
        for (volume, mut clone) in std::mem::take(&mut self.clones) {
            clone.candidates.extend((!clone.is_confirmed).then(Model::default));
            let mut copy = self.open_copy(volume);
            assert!(find_model(&mut copy, &clone.candidates).is_some(), "clone {volume} differs");
            check_space_returns(&mut copy);
        }
    }
}

#[test]
fn store_matches_the_model_across_random_faults() {
    let seed_count =
        std::env::var("PIPEVOL_STORE_SEEDS").map_or(100, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut scenario = Scenario::new(seed);
        scenario.run_requests(250, |scenario| {
            let (interval, random) =
                (if scenario.is_open { 300 } else { 60 }, &mut scenario.workload.random);
            FAULTS.choose(random).copied().filter(|_| random.random_ratio(1, interval))
        });
        scenario.check_final_state();
    }
}

#[test]
fn store_matches_the_model_after_a_fault_at_every_step() {
    const REQUEST_COUNT: u64 = 50;
    let run_without_faults = |seed| {
        let mut scenario = Scenario::new(seed);
        scenario.run_requests(REQUEST_COUNT, |_| None);
        (seed, scenario)
    };
    let (seed, reference) = (0..1000)
        .map(run_without_faults)
        .filter(|(_, scenario)| {
            scenario.driver.options.tuning.uses_journal
                && scenario.driver.options.staging_ring.is_some()
        })
        .find(|(_, scenario)| scenario.has_run_all_background_work() && scenario.step_count < 900)
        .expect("no short workload has a clone, a snapshot deletion and an evacuation");
    for (step, fault) in
        (0..reference.step_count).flat_map(|step| FAULTS.map(|fault| (step, fault)))
    {
        println!("{fault:?} at step {step}");
        let mut scenario = Scenario::new(seed);
        // A second fault interrupts the recovery from the first, at a varying step.
        let faults = [(step, fault), (step + 1 + step % 17, FAULTS[step % FAULTS.len()])];
        scenario.run_requests(REQUEST_COUNT, |scenario| {
            let (_, fault) = faults.into_iter().find(|fault| fault.0 == scenario.step_count)?;
            scenario.request_count = scenario.request_count.max(REQUEST_COUNT - 5);
            Some(fault)
        });
        scenario.check_final_state();
    }
}

#[test]
#[should_panic(expected = "recovery left no acknowledged prefix")]
fn the_comparison_detects_a_disk_that_lost_synced_writes() {
    let mut scenario = Scenario::new(0);
    scenario.run_requests(20, |_| None);
    let old_image = scenario.driver.disk.clone();
    scenario.run_requests(40, |_| None);
    scenario.driver.disk = old_image;
    scenario.restart_store(false);
    scenario.run_requests(40, |_| None);
}

#[test]
fn one_block_reads_match_the_model() {
    for seed in 0..24 {
        let (mut observed_request_count, mut tag) = (0, Tag(1 << 32));
        Scenario::new(seed).run_requests(150, |scenario| {
            let is_new_state = observed_request_count < scenario.request_count;
            observed_request_count = scenario.request_count;
            for _ in 0..8 * usize::from(is_new_state) {
                let random = &mut scenario.workload.random;
                let views = [View::Head, View::Snapshot(SnapshotId(random.random_range(0..4)))];
                let (view, block) = (*views.choose(random).unwrap(), random.random_range(0..12));
                tag.0 += 1;
                let request = StoreRequest::Read { tag, view, range: block..block + 1 };
                scenario.outstanding.insert(tag, (request.clone(), scenario.history.len() - 1));
                scenario.driver.store.handle_request(scenario.driver.now, request);
            }
            None
        });
    }
}

/// The model predicts each listing exactly, so none may end for lack of steps.
pub fn build_tuning() -> StoreTuning {
    StoreTuning { listing_steps: usize::MAX, ..StoreTuning::tiny() }
}
