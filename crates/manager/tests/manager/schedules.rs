//! When the tasks of a schedule start, and which snapshots they delete.

use std::collections::BTreeMap;

use pipevol_api::*;
use pipevol_manager::rules::{Operation, *};

use crate::fleet::*;

const HOUR_MS: u64 = 3_600_000;

/// Schedule `regular` selects the volumes `v0`, `v1`, ..., and not `other`.
fn start_fleet(volume_count: usize, cron: &str) -> Fleet {
    let mut fleet = Fleet::new(2, 3, 3);
    let selector = Labels::from([("tier".into(), "gold".into())]);
    fleet.create_volume("other", 3).unwrap();
    for index in 0..volume_count {
        let creation =
            fleet.build_creation(&format!("v{index}"), |request| request.labels = selector.clone());
        fleet.execute_operation(creation).unwrap();
    }
    let spec = ScheduleSpec {
        name: "regular".into(),
        selector,
        cron: cron.into(),
        keep_count: 2,
        ..Default::default()
    };
    change_schedule(&mut fleet, ScheduleAction::Create(spec)).unwrap();
    fleet
}

fn change_schedule(fleet: &mut Fleet, action: ScheduleAction) -> Result<Outcome, ApiError> {
    fleet.execute_operation(Operation::Schedule { schedule: "regular".into(), action })
}

fn poll_tasks_at(fleet: &mut Fleet, time_ms: u64) -> Vec<ScheduledTask> {
    fleet.manager.set_wall_clock(fleet.now, time_ms);
    let tasks = fleet.manager.poll_tasks(fleet.now);
    fleet.store_writes();
    tasks
}

fn run_task(fleet: &mut Fleet, task: &ScheduledTask) {
    fleet.poll_manager(|manager, now| manager.start_task_snapshots(now, task)).unwrap();
    fleet.poll_manager(|manager, _| manager.get_task_snapshots(task)).unwrap();
    let result =
        fleet.poll_manager(|manager, now| manager.delete_expired_snapshots(now, task, &[]));
    fleet.manager.finish_task(fleet.now, task, result.map_err(|error| error.message));
    fleet.run_seconds(1);
}

/// Runs the tasks that have started 20 minutes after `hour`, and returns their count.
fn run_hour(fleet: &mut Fleet, hour: u64) -> usize {
    let tasks = poll_tasks_at(fleet, hour * HOUR_MS + HOUR_MS / 3);
    tasks.iter().for_each(|task| run_task(fleet, task));
    tasks.len()
}

fn list_snapshot_names(fleet: &Fleet, volume: &str) -> Vec<String> {
    let list = &fleet.records[&format!("snapshots/{}", fleet.get_volume(volume).id)];
    let list: serde_json::Value = serde_json::from_str(list).unwrap();
    let snapshots = list["snapshots"].as_array().unwrap().iter();
    snapshots.map(|snapshot| snapshot["name"].as_str().unwrap().into()).collect()
}

fn list_failures(fleet: &Fleet) -> Vec<String> {
    let events = fleet.manager.list_events(&EventQuery::default()).into_iter();
    events
        .filter(|event| event.kind == EventKind::ScheduleRunFailed)
        .map(|event| event.message)
        .collect()
}

fn get_last_counts(fleet: &Fleet) -> (usize, usize) {
    let run = fleet.manager.list_schedules()[0].last_run.clone().unwrap();
    (run.completed_count, run.failed_count)
}

fn restart_manager(fleet: &mut Fleet) {
    fleet.restart_manager();
    fleet.run_seconds(6);
}

#[test]
fn tasks_are_spread_and_each_volume_keeps_its_offset() {
    let mut fleet = start_fleet(60, "0 * * * *");
    let start_minutes = [1, 2].map(|hour| {
        let mut minutes = BTreeMap::new();
        for minute in 0..60 {
            let tasks = poll_tasks_at(&mut fleet, hour * HOUR_MS + minute * 60_000);
            assert!(tasks.len() <= 12, "{} tasks start in minute {minute}", tasks.len());
            for task in tasks {
                assert!(minutes.insert(task.members[0].volume.clone(), minute).is_none());
                fleet.manager.finish_task(fleet.now, &task, Ok(()));
            }
        }
        minutes
    });
    assert_eq!(start_minutes[0], start_minutes[1]);
    assert_eq!((start_minutes[0].len(), start_minutes[0].values().max()), (60, Some(&15)));
    assert_eq!((get_last_counts(&fleet), list_failures(&fleet)), ((60, 0), Vec::new()));
}

#[test]
fn only_the_schedules_own_unattached_snapshots_expire() {
    let mut fleet = start_fleet(1, "@hourly");
    let [manual, first] = ["regular-19690101-000000", "regular-19700101-010000"];
    fleet.change_snapshot("v0", manual, SnapshotAction::Create).unwrap();
    run_hour(&mut fleet, 1);
    fleet.change_snapshot("v0", first, SnapshotAction::Attach(AttachRequest::default())).unwrap();
    (2..=4).for_each(|hour| assert_eq!(run_hour(&mut fleet, hour), 1));
    assert_eq!(
        list_snapshot_names(&fleet, "v0"),
        [manual, first, "regular-19700101-030000", "regular-19700101-040000"]
    );
    fleet.change_snapshot("v0", first, SnapshotAction::Detach).unwrap();
    run_hour(&mut fleet, 5);
    assert_eq!(
        list_snapshot_names(&fleet, "v0"),
        [manual, "regular-19700101-040000", "regular-19700101-050000"]
    );
    assert!(list_snapshot_names(&fleet, "other").is_empty() && list_failures(&fleet).is_empty());
}

#[test]
fn new_leader_finishes_a_run_without_a_second_snapshot() {
    let mut fleet = start_fleet(3, "@hourly");
    let tasks = poll_tasks_at(&mut fleet, HOUR_MS + HOUR_MS / 3);
    run_task(&mut fleet, &tasks[0]);
    fleet.poll_manager(|manager, now| manager.start_task_snapshots(now, &tasks[1])).unwrap();
    restart_manager(&mut fleet);
    assert_eq!(run_hour(&mut fleet, 1), 3);
    for volume in ["v0", "v1", "v2"] {
        assert_eq!(list_snapshot_names(&fleet, volume), ["regular-19700101-010000"]);
    }
    restart_manager(&mut fleet);
    assert_eq!(run_hour(&mut fleet, 1), 0);
    assert_eq!((get_last_counts(&fleet), list_failures(&fleet)), ((3, 0), Vec::new()));
}

#[test]
fn unfinished_task_makes_only_its_own_volume_miss_a_run() {
    let mut fleet = start_fleet(3, "@hourly");
    let tasks = poll_tasks_at(&mut fleet, HOUR_MS + HOUR_MS / 3);
    tasks[1..].iter().for_each(|task| run_task(&mut fleet, task));
    assert_eq!((run_hour(&mut fleet, 2), list_failures(&fleet).len()), (2, 0));
    assert_eq!(run_hour(&mut fleet, 3), 2);
    let [failure] = &list_failures(&fleet)[..] else { panic!("{:?}", list_failures(&fleet)) };
    assert!(
        failure.contains("020000 of schedule regular has failed for volume v0: it did not start"),
        "{failure}"
    );
    assert_eq!(get_last_counts(&fleet), (2, 1));

    // The first run is still recorded, and its finished tasks are no misses.
    restart_manager(&mut fleet);
    assert_eq!(run_hour(&mut fleet, 3), 3);
    assert_eq!(list_failures(&fleet).len(), 2);
    assert!(
        list_failures(&fleet)[1].contains("010000 of schedule regular has failed for volume v0")
    );
    assert!(!fleet.manager.list_schedules()[0].is_running);
}

#[test]
fn runs_without_a_leader_are_reported_and_only_the_latest_starts() {
    let mut fleet = start_fleet(1, "@hourly");
    assert_eq!(run_hour(&mut fleet, 5), 1);
    assert_eq!(list_snapshot_names(&fleet, "v0"), ["regular-19700101-050000"]);
    assert!(
        list_failures(&fleet)[0]
            .contains("missed its runs from 19700101-010000 until 19700101-050000")
    );
}

#[test]
fn clock_that_was_ahead_suspends_nothing() {
    let mut fleet = start_fleet(1, "@hourly");
    run_hour(&mut fleet, 1000);
    assert_eq!([1, 2, 3].map(|hour| run_hour(&mut fleet, hour)), [0, 1, 1]);
    assert_eq!(
        list_snapshot_names(&fleet, "v0"),
        ["regular-19700101-020000", "regular-19700101-030000"]
    );
}

#[test]
fn task_of_a_replaced_schedule_deletes_nothing() {
    let mut fleet = start_fleet(1, "@hourly");
    (1..=2).for_each(|hour| assert_eq!(run_hour(&mut fleet, hour), 1));
    let tasks = poll_tasks_at(&mut fleet, 3 * HOUR_MS + HOUR_MS / 3);
    let spec = ScheduleSpec { keep_count: 10, ..fleet.manager.list_schedules().remove(0).spec };
    change_schedule(&mut fleet, ScheduleAction::Delete).unwrap();
    change_schedule(&mut fleet, ScheduleAction::Create(spec)).unwrap();
    run_task(&mut fleet, &tasks[0]);
    assert_eq!(list_snapshot_names(&fleet, "v0").len(), 3);
}

#[test]
fn invalid_schedules_are_refused() {
    let mut fleet = start_fleet(0, "@hourly");
    let spec = fleet.manager.list_schedules().remove(0).spec;
    let build_spec = |change: fn(&mut ScheduleSpec)| {
        let mut spec = spec.clone();
        change(&mut spec);
        spec
    };
    for (spec, cause) in [
        (build_spec(|_| {}), "already exists"),
        (build_spec(|spec| spec.cron = "61 * * * *".into()), "invalid cron expression"),
        (build_spec(|spec| spec.cron = "é * *".into()), "invalid cron expression"),
        (build_spec(|spec| spec.cron = "0 0 30 2 *".into()), "matches no date"),
        (build_spec(|spec| spec.keep_count = 0), "must be from 1 to 1023"),
        (build_spec(|spec| spec.selector.clear()), "at least one label"),
        (build_spec(|spec| spec.name = "n".repeat(41)), "may have 40 characters"),
        (build_spec(|spec| spec.target = Some("absent".into())), "does not exist"),
    ] {
        let error = change_schedule(&mut fleet, ScheduleAction::Create(spec)).unwrap_err();
        assert!(error.message.contains(cause), "{error}");
    }
    let error = change_schedule(&mut fleet, ScheduleAction::Run).unwrap_err();
    assert!(error.message.contains("no volume has the labels tier=gold"), "{error}");
}
