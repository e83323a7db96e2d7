# Schedules

## Problem

6,000 volumes need regular snapshots or backups that survive a change of leader, do not start at once, and raise an alert when they fail. A schedule is also the first thing in pipevol that deletes a tenant's data without a command.

## State

| Option | Result |
|---|---|
| A record for each volume of a run | Not built. An hourly schedule would write 12,000 more records each hour. |
| One record that lists the unfinished runs | Chosen. A new leader derives the tasks again, and each step finds its earlier result: the snapshot by its name, the job by its snapshot, the backup in the target. |

The rules decide when a task starts and what expires. The steps are linear asynchronous code in `schedule_runner.rs`, because half of them access the target.

My first design allowed one run at a time. One large first backup would then have made every other volume miss its runs. Runs now overlap, and only a volume with an unfinished task waits.

The start and the end of a scheduled job are no events. The log keeps 10,000 of each class, so one run of a fleet would have displaced the audit trail. Only the first failure of a run is one.

## What may expire

Each rule closes a way to delete what the operator still needs:

| Case | Rule |
|---|---|
| A user's snapshot has a name like the schedule's | A snapshot or backup carries the name of the schedule that made it. Names of snapshots are not matched. |
| One volume of a group fails for several nights | Counting each volume's backups would delete the other volume's half of the last whole runs. Only runs that have every volume count. |
| The schedule is replaced by one with `--group` | The same rule. At first a backup recorded the size of its own group, so each earlier backup of one volume counted as a whole run. [A second reader](second-reading-0.6.md) traced that 50 of 56 backups would expire. |
| The schedule is replaced by one with `--target` | Within `--keep`, only a snapshot that has a backup expires. At first all but the newest did. |
| The clock was once ahead | Backups with a later time than the current run neither count nor expire. Otherwise they would displace every new one. The schedule's own position follows the clock back. |
| The schedule was replaced with a larger `--keep` during a task | The task asks for the count just before it deletes, and gets none if its run is gone. |
| The metadata is old | The schedule deletes nothing of a volume that was recovered after its creation. My first version marked the schedules in `metadata restore`, which missed a restored etcd snapshot. |

A snapshot whose backup has failed is deleted at once. It is no base, and an outage of the target would otherwise add one for each run.

## Limits

- Expired backups are collected by the leading manager, two volumes at a time. That has not been measured for a fleet, and a collection can rewrite packs. It should become a job of the volume's controller node.
- At most 1,024 volumes have a running task. The tests of spreading use 60 volumes.
