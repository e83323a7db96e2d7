//! Random writes, trims, snapshots, reverts, backups, restores, deletions and kills, all concurrent.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use pipevol_api::BackupState;
use pipevol_protocol::OperationError;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use super::*;

const STEP_COUNT: usize = 150;

struct ExpectedBackup {
    record: BackupRecord,
    contents: Contents,
    is_complete: bool,
    /// From before the request on.
    is_deleted: bool,
}

#[derive(Clone)]
struct Shared {
    fixture: Fixture,
    backups: Arc<Mutex<BTreeMap<BackupId, ExpectedBackup>>>,
}

impl Shared {
    fn update_backup<T>(&self, id: BackupId, update: impl FnOnce(&mut ExpectedBackup) -> T) -> T {
        update(self.backups.lock().unwrap().get_mut(&id).unwrap())
    }

    /// An error needs an injected fault, or the deletion of that very backup or of its snapshot.
    fn check_error(&self, id: BackupId, error: &BackupError) {
        let is_explained = match error {
            BackupError::Request { cause, .. } => cause.contains("injected"),
            BackupError::Volume {
                cause: OperationError::DataLost | OperationError::Revoked,
                ..
            } => true,
            BackupError::AbsentBackup(_) | BackupError::IncompleteBackup(_) => {
                self.update_backup(id, |backup| backup.is_deleted)
            }
            _ => false,
        };
        assert!(is_explained, "backup {id}: {error}");
    }

    async fn start_and_upload(self, snapshot: SnapshotId) {
        if !self.fixture.volume.list_snapshots().contains(&snapshot) {
            return;
        }
        let contents = self.fixture.volume.get_contents(snapshot);
        match self.fixture.start_backup(snapshot).await {
            Ok(record) => {
                let (id, backup) = (
                    record.id,
                    ExpectedBackup { record, contents, is_complete: false, is_deleted: false },
                );
                self.backups.lock().unwrap().insert(id, backup);
                self.upload_backup(id).await
            }
            Err(error) => assert!(error.is_transient(), "{error}"),
        }
    }

    async fn upload_backup(self, id: BackupId) {
        match self
            .fixture
            .upload_backup(&self.update_backup(id, |backup| backup.record.clone()))
            .await
        {
            Ok(_) => self.update_backup(id, |backup| backup.is_complete = true),
            Err(error) => self.check_error(id, &error),
        }
    }

    /// Resumes after each error, as a job does.
    async fn check_restore(self, id: BackupId) {
        let (volume, progress) =
            (Arc::new(RestoredVolume::default()), Arc::<RestoreProgress>::default());
        for _ in 0..5 {
            match self.fixture.repository.restore_backup(id, volume.clone(), progress.clone()).await
            {
                Ok(()) => {
                    let expected = self.update_backup(id, |backup| backup.contents.clone());
                    return assert_eq!(volume.get_flushed_contents(), expected, "backup {id}");
                }
                Err(error) => self.check_error(id, &error),
            }
            volume.lose_unflushed_writes();
        }
    }

    async fn delete_backup(self, id: BackupId) {
        self.update_backup(id, |backup| backup.is_deleted = true);
        match self.fixture.repository.delete_backup(id).await {
            Ok(()) => self.collect_garbage(id).await,
            Err(error) => self.check_error(id, &error),
        }
    }

    async fn collect_garbage(self, id: BackupId) {
        if let Err(error) = self.fixture.repository.collect_garbage(id).await {
            // Such a backup is listed as damaged, and its region is not collected until it is deleted again.
            let has_damaged_backup = self.fixture.store.get_behavior().has_late_manifest;
            assert!(error.is_transient() || has_damaged_backup, "collection: {error}");
        }
    }
}

struct Scenario {
    shared: Shared,
    random: SmallRng,
    tasks: JoinSet<()>,
    handles: Vec<AbortHandle>,
}

impl Scenario {
    fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let key = random.random_ratio(1, 3).then_some("key");
        let fixture = Fixture::new(seed, key, TINY_LAYOUT, random.random_range(20..120));
        let mut behavior = fixture.store.get_behavior();
        behavior.latency = Duration::from_millis(*[1, 5, 100].choose(&mut random).unwrap());
        behavior.pause_interval =
            *[None, Some(8), Some(40), Some(300)].choose(&mut random).unwrap();
        behavior.error_probability = *[0.0, 0.0, 0.002, 0.02].choose(&mut random).unwrap();
        drop(behavior);
        let shared = Shared { fixture, backups: Arc::default() };
        Self { shared, random, tasks: JoinSet::new(), handles: Vec::new() }
    }

    fn change_volume(&mut self) {
        let (volume, random) = (&self.shared.fixture.volume, &mut self.random);
        let (block_count, snapshot) =
            (volume.get_block_count(), volume.list_snapshots().choose(random).copied());
        let start = random.random_range(0..block_count);
        let range = start..block_count.min(start + random.random_range(1..40));
        match (random.random_range(0..30), snapshot) {
            (0..5, _) => volume.write_blocks(range),
            (5..8, _) => volume.trim_blocks(range),
            (8, _) => volume.write_zeros(range),
            (9, _) => volume.add_blocks(random.random_range(1..20)),
            (10..12, Some(snapshot)) => volume.revert_to_snapshot(snapshot),
            (12..15, Some(snapshot)) => volume.delete_snapshot(snapshot),
            (15, Some(snapshot)) => volume.replace_snapshot(snapshot),
            _ => volume.write_blocks((0..8).map(|_| random.random_range(0..block_count))),
        }
    }

    fn choose_backup(&mut self, is_eligible: fn(&ExpectedBackup) -> bool) -> Option<BackupId> {
        let backups = self.shared.backups.lock().unwrap();
        backups
            .iter()
            .filter(|(_, backup)| is_eligible(backup))
            .map(|(id, _)| *id)
            .choose(&mut self.random)
    }

    fn start_task(&mut self) -> Option<AbortHandle> {
        let (shared, volume) = (self.shared.clone(), self.shared.fixture.volume.clone());
        Some(match self.random.random_range(0..20) {
            0..6 => self.tasks.spawn(shared.start_and_upload(volume.create_snapshot())),
            6 => self
                .tasks
                .spawn(shared.start_and_upload(*volume.list_snapshots().choose(&mut self.random)?)),
            // The earlier worker may still run.
            7..10 => {
                let id = self.choose_backup(|backup| !backup.is_complete && !backup.is_deleted)?;
                self.tasks.spawn(shared.upload_backup(id))
            }
            10..12 => {
                let id = self.choose_backup(|backup| backup.is_complete && !backup.is_deleted)?;
                self.tasks.spawn(shared.check_restore(id))
            }
            12..17 => {
                let id = self.choose_backup(|backup| !backup.is_deleted)?;
                self.tasks.spawn(shared.delete_backup(id))
            }
            17 => {
                let id = self.choose_backup(|_| true)?;
                self.tasks.spawn(shared.collect_garbage(id))
            }
            _ => {
                self.handles.retain(|handle| !handle.is_finished());
                self.handles.choose(&mut self.random)?.abort();
                return None;
            }
        })
    }

    /// Returns the number of backups that it has restored at the end.
    async fn run(mut self) -> usize {
        let latency = self.shared.fixture.store.get_behavior().latency;
        let max_interval = *[10, 60, 400].choose(&mut self.random).unwrap();
        for _ in 0..STEP_COUNT {
            self.change_volume();
            let handle = self.start_task();
            self.handles.extend(handle);
            sleep(latency * self.random.random_range(0..max_interval)).await;
        }
        while let Some(result) = self.tasks.join_next().await {
            if let Err(Ok(panic)) = result.map_err(|error| error.try_into_panic()) {
                std::panic::resume_unwind(panic);
            }
        }
        // The requests of killed tasks end.
        sleep(latency * 10_000).await;
        self.shared.fixture.store.get_behavior().error_probability = 0.0;
        self.check_final_state().await
    }

    async fn check_final_state(self) -> usize {
        let Shared { fixture, backups } = &self.shared;
        let mut backups = std::mem::take(&mut *backups.lock().unwrap());
        let Some(any_id) = backups.keys().next().copied() else { return 0 };
        backups.retain(|_, backup| !backup.is_deleted);
        let mut complete = Vec::new();
        for (id, ExpectedBackup { record, contents, is_complete, .. }) in backups {
            let can_resume = fixture.volume.find_snapshot(record.source.identity).is_some();
            if !is_complete && can_resume {
                fixture.upload_backup(&record).await.unwrap();
            }
            complete.extend((is_complete || can_resume).then_some((id, contents)));
        }
        for summary in fixture.repository.list_backups(None, usize::MAX).await.unwrap() {
            match complete.iter().any(|(id, _)| *id == summary.id) {
                true => assert_eq!(summary.state, BackupState::Complete),
                false => fixture.repository.delete_backup(summary.id).await.unwrap(),
            }
        }
        fixture.repository.collect_garbage(any_id).await.unwrap();
        assert_eq!(
            fixture.repository.list_backups(None, usize::MAX).await.unwrap().len(),
            complete.len()
        );
        for (id, expected) in &complete {
            assert_eq!(fixture.restore_backup(*id).await.as_ref(), Ok(expected), "backup {id}");
            fixture.delete_and_collect(*id).await;
        }
        let mut remainder = fixture.store.list_objects("");
        remainder.retain(|(key, _)| {
            key.filename() != Some("version") && !key.as_ref().starts_with("snapshots/")
        });
        assert_eq!(remainder, []);
        complete.len()
    }
}

fn run_seeds(seeds: std::ops::Range<u64>) {
    let mut restored_count = 0;
    for seed in seeds.clone() {
        let result =
            std::panic::catch_unwind(|| run_simulation(async { Scenario::new(seed).run().await }));
        restored_count += result.unwrap_or_else(|_| panic!("seed {seed} failed"));
    }
    assert!(restored_count > 3 * seeds.count(), "the seeds restored only {restored_count} backups");
}

#[test]
fn every_remaining_backup_restores_byte_for_byte() {
    std::thread::scope(|scope| {
        for first in [0, 20, 40] {
            scope.spawn(move || run_seeds(first..first + 20));
        }
    });
}

#[test]
#[ignore = "a soak of 2,000 seeds, from $FIRST_SEED or a random one"]
fn fresh_seeds_restore_every_remaining_backup() {
    let first = std::env::var("FIRST_SEED")
        .map_or_else(|_| rand::random::<u32>().into(), |text| text.parse().unwrap());
    run_seeds(first..first + 2000);
}
