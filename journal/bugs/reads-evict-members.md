# Reads alone evicted healthy members

## Symptom

A model that tested recorded histories under load, and did not write the code, scanned a volume on disks that were limited to
3,000, 2,500 and 2,000 reads/s. Both slower members were evicted within a minute. On slower disks none was, but writes failed
at the I/O timeout. Another such model saw evictions after a burst of 96,000 small reads.

## Cause

- The hedge delay was at most 100 ms, so on saturated disks every read went to every member.
- The first answer released a read's share of the limit, and small reads had no limit. The queues of the slower members grew
  without a bound, until they also stopped the store's admission of writes.
- The failure detector took the age of the oldest query as the time without progress.

## Fix

- Each link has a window of at most 1,024 blocks (`shard/read_window.rs`), in which an attempt counts until that link answers it.
  Reads wait in the controller, retries first, then hedges.
- A window shrinks while its latency is above 250 ms and twice that of another member. With a fixed window, a disk of 40 reads/s
  would have 25 s of reads in front of a sync. It grows only below 250 ms, and always shrinks above 600 ms.
- Before three times the mean latency, only a nearly idle member gets a hedge.
- A query is timed from the answer to the oldest one before it. Answers to later queries do not count, so one read that hangs is
  still detected after 5 s. Whether the *peers* are prompt is still judged by age; otherwise the change would add evictions.

## What the first fix missed

Its rule was only relative, because a latency that all disks share need not be a queue. A model that attacked the fix saturated three
equal disks of 500 reads/s and hung one. The controller's own reads kept the other two from counting as prompt, so it was not evicted
in 60 s, and flushes failed. `reads_that_saturate_equally_slow_disks_do_not_delay_an_eviction` fails without the rule of 600 ms.

That rule alone did not fix the case on real processes. A shard now also shrinks all of its windows while any member's disk has made no
progress for 400 ms. In two runs the hung member was then evicted after 5.3 s, without an error. `late_sync_reduces_the_reads_in_front_of_it`
fails without this last rule. `member_whose_syncs_stall_under_read_load_is_evicted` was written for it, but passes either way.

## Tests

`read_load.rs` of the simulator's scenarios. Without the fix, `saturated_disks_share_the_reads_and_none_is_evicted` had two
evictions, and `burst_of_small_reads_delays_no_write` failed. The third test there passes on both, and shows that a disk that hangs
under this load is still evicted within 5.2 s.

In two runs of the original scan, none was evicted. The client read 6,728 blocks/s in the second, against 2,900 before.

## Cost

A shard has at most 1,024 small reads in flight on each member, where a store ran up to 4,096. On disks that
need over 600 ms for any read, it has 16. On saturated disks, a read on a
hung member waits three times the mean latency for its hedge, instead of 100 ms.
