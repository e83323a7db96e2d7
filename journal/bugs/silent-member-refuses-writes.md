# The old report of a silent member refused writes

**Found by** the simulator, in seed 886471522960 of commit ce24672. It is older than 2ec9230, whose programs show it too.

**Symptom.** The only member of a volume lost power while its disk was full. Writes still failed with `ENOSPC` ten seconds after the
disk had space again, and while the manager listed the node as down.

**Cause.** [An earlier fix](old-space-report-refuses-writes.md) stopped using the last space report of a member whose link is
closed. A power loss or a partition closes no link, and the controller keeps a silent one open for 10 s.

**Fix.** The report also stops counting once a ping has been unanswered for 5 s. A write then waits, as it does for a closed link.

**Test.** `old_report_of_a_silent_full_member_refuses_no_write` (simulator) failed without the fix. So does the seed on fa2c728, and it
passes with the fix. On real processes, a packet filter cut off a full member for 9 s, its space was freed, and a client wrote after 8 s:

| Programs | Space freed | Disk still full |
|---|---|---|
| 2ec9230 | `ENOSPC` at once | `ENOSPC` at once |
| With the fix | Success after 2.1 s | `ENOSPC` after 2.1 s |

**Limits.** Writes are refused until that ping times out. With `SIGSTOP` in place of the filter, the write waited for the member and then
still got `ENOSPC`, probably because the resumed process answered the ping before it measured its free space again. One more metadata write at
the start of a cluster shifted the simulator's latencies, and the test then failed in the same way: the answer arrived one turn before the report.
The old report now stays outdated until a later ping is answered in time. A real node measures its disk on a timer, so it can still lose that race.

**Cost.** While a full member is silent, a write waits instead of failing at once, and gets `EIO` at the I/O timeout.
