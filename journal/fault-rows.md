# The faults of release 0.2.0, before and after

A model that wrote none of the fixes ran each fault once against commit 962f96b (release 0.2.0), and once against 2027d41.

P is an end-to-end test, run with both release binaries; a wrapper removed the two config keys that 0.2.0 lacks. S, D and M are tests of
the simulator, the store and the manager, which link the product and cannot run against the old code. A *script* outside the repository then
ran the fault on real processes with both binaries. The S tests passed. The D and M tests were read, and not run.

## Wrong or lost data

| # | Fault | Test | Run | 0.2.0 | Now |
|---|---|---|---|---|---|
| 1 | A different unflushed block is damaged on each member | P `different_unflushed_block_of_each_member_is_repaired_after_a_crash_of_every_process` | P, script | 20 of 20 later writes read old data | 0 of 20 |
| 2 | Every journal is missing | P `missing_journals_serve_no_old_data_and_leave_the_stores_to_a_salvage` | P, script | Old data, `healthy` | `EIO`, `unavailable` |
| 2 | The last member's last flush is damaged | P `bad_block_that_the_last_member_has_just_flushed_never_reads_as_old_data` | P, script | Old data | `EIO` |
| 3 | A bad frame header on each member | P `bad_frame_header_on_each_member_loses_nothing` | P, script | `EIO` for the whole volume | All data reads |
| 3 | A bad manifest on each member, then `verify` and a restart | S `verify_repairs_one_copy_of_metadata_before_the_other_is_damaged` | Script | `verify` passes, then `EIO` | All data reads |
| 3 | A damaged store has a block's only intact copy | S `store_that_does_not_open_is_kept_while_the_members_lack_a_block` | Script | It is erased | It reads |
| 4 | `EIO` for 100 ms during the journal's scan | D `scan_outlasts_a_short_read_error_and_gives_nothing_up_in_a_long_one` | Script, ext4 over a failing device | The store is damaged, and the segment deleted | A warning, and the data reads |
| 5 | A salvage while a write waits for `--min-replicas` | S `write_that_waited_for_min_replicas_fails_if_a_salvage_loses_it` | Script | It succeeds, and reads old data | It fails |
| 6 | The members lose power, and the controller restarts | P `export_fails_if_the_controller_stops_before_it_has_restored_lost_writes` | P, script | The flush succeeds, with old data | `EIO` until a detach |
| 7 | A late write on an abandoned TLS connection that stays open | P `tls_export_has_several_connections_only_on_request_or_if_it_is_read_only` | P, script with a TLS client | It replaces flushed data | Its connection is closed |
| 8 | A salvage beside a moved disk | P `salvage_is_refused_while_another_node_has_the_current_disk` | P | It runs | Refused |
| 8 | A salvage with only a removed replica's store | P `salvage_uses_the_store_of_a_removed_replica` | P | It fails | The data reads |
| 9 | A reused name | P `recovery_gives_a_reused_name_to_the_live_volume` | P | Wrong data | The live volume |
| 9 | Creation or backup during a recovery | P `creation_and_backup_are_refused_until_the_metadata_is_recovered` | P | The creation succeeds | Both are refused |
| 9 | A controller node is down | P `recovery_lists_and_keeps_the_export_of_an_unreported_controller_node` | P | The plan omits the export | It is listed |
| 10 | One bad bit in the manager's database | P `manager_refuses_a_database_with_one_bad_bit` | P | The manager starts | The error names the file |

## Outages

| Fault | Test | Run | 0.2.0 | Now |
|---|---|---|---|---|
| A takeover with a lagging member on a full disk | S `lagging_member_on_a_full_disk_is_evicted_by_the_takeover` | Script | Unavailable after 30 s | Serves after 2 s |
| An unreadable superblock after a power loss | S `member_whose_store_does_not_open_is_given_up_only_for_two_others` | Script | Unavailable | Serves |
| A trim on filled disks | S `trim_and_reads_of_its_range_pass_writes_that_wait_for_space` | Script | It and reads of its range fail | Both work |
| One host is missing after a shutdown | P `host_that_is_missing_after_a_site_shutdown_needs_one_node_removal` | P | Advises a salvage | Names `node remove` |
| A node of release 0.1.0 | P `status_names_both_versions_of_a_refused_node` | P, script with real nodes | "unreachable" | Refused, with both versions |
| etcd refuses compaction | M `refused_compaction_is_reported_until_etcd_is_compacted` | Script, etcd 3.4 behind a refusing proxy | An INFO line | `status` names the cause and the remedy |

The stall of 0.1.0 controllers under a 0.2.0 manager did not reproduce: nine of nine writes succeeded. The kernel's `nbd-client`, etcd 3.5.28
and a zeroed database page were not tried. Row 1's bad frame header ran only on 0.2.0, since unflushed writes now have no frame.

## Upgrades

Each cluster was on ext4, with five volumes, one of them a clone, four snapshots, and Unix and TCP exports. After the upgrade, every volume and
snapshot had its expected SHA-256, and `verify` and a 3 s `pipevol bench` passed.

| From | Stopped by |
|---|---|
| 90df27a | SIGTERM; SIGKILL |
| 962f96b | SIGTERM; SIGKILL, with and without a loss of the witnesses. Each replica had at least three flushed blocks only in its journal. |

At 2027d41, an upgrade from 962f96b node by node worked in the runbook's order. Two other mixes failed, and named no version. A new controller under an
old manager failed every write of a `healthy` volume. An old replica could not decode the lost mark of a new controller, and its rebuild did not end.

## Upgrades after release 0.3.0

The same check passed with a debug build of 502d01d, and again after a SIGKILL of each upgraded cluster.

| From | Stopped by | Flushed blocks only in each replica's journal |
|---|---|---|
| 90df27a | SIGTERM; SIGKILL | It has no journal |
| 962f96b | SIGTERM; SIGKILL, with and without a loss of the witnesses | At least one after each SIGKILL |
| c797e57 | SIGTERM; SIGKILL | The same |

A rolling upgrade from c797e57 restarted the manager, each replica and then the controller. The promise check's clients loaded two volumes and
a clone, and a snapshot followed each step. Its checkers found no violation in 151,914 requests, and each member alone then served the same data.
Only the controller's restart was permitted to close connections.

The three upgrades after a SIGKILL and the rolling upgrade, with 202,956 requests, also passed at ab2bc95.
