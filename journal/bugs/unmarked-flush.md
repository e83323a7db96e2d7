# A damaged flush passed for a torn tail

**Found by** the simulator, which then excused it. A model that tested the documented caveats showed it on real processes.

**Symptom.** All hosts lost power just after a flush. One bit of its data flipped on one disk, and the other two were replaced.
The block read its previous version, without an error. With failing marker writes, the window was 700 ms instead of 10.

**Cause.** Only a sole member waited for the durable marker that tells damage from a torn tail.

**Fix.** Every commit waits for its marker. If the marker cannot be written, the store syncs its own files and superblock, and
the journal refuses commits until a marker write succeeds. The simulator's allowance is gone.

**Test.** `damaged_block_of_a_flush_never_passes_for_a_torn_tail` and
`flush_whose_marker_cannot_be_written_is_marked_in_the_superblock` fail without the wait.

**Cost.** A second, serial sync in each flush, which the stores of a disk share. Reads and writes do not wait for it.
The median flush took about 45% longer, in three alternating runs of commit 3d036ff and its parent on a 32-core VM:

```
pipevol bench --data-dir /var/tmp --size 256M --duration 3s --warmup 1s FLAGS
```

| `FLAGS` | Latency (ms) | With the wait | Without |
|---|---|---|---|
| `--workload flush --queue-depth 1` | Write and flush, p50 | 0.98 / 0.96 / 1.14 | 0.84 / 0.58 / 0.68 |
| `--rate 20000 --flush-rate 500` | Flush, p50 | 2.12 / 1.99 / 2.55 | 1.56 / 1.37 / 1.47 |
| | Flush, p99 | 7.6 / 8.1 / 8.3 | 7.3 / 3.1 / 4.6 |
| | Write, p99 | 1.78 / 1.44 / 2.34 | 2.13 / 1.16 / 1.58 |

## The second marker file

**Symptom.** For up to 8 ms only one of the two marker files had the flush. Losing that whole file as well brought the old result back.

**Fix.** There are four files, and a flush waits for the concurrent writes of one pair. Writing both of two files would let a power loss tear every
marker, and taking a bad marker file for a rollback would make an ordinary torn write need a salvage.

**Test.** `damaged_block_of_the_last_flush_is_detected_without_any_one_marker_file` read zeros without the second file.

**Cost.** One more durable write of 8 KiB for each marker write, beside the first. On a 32-core VM with a load average of 70, which hides any small difference, the median write and flush
at queue depth 1 took 9.1, 6.8 and 4.4 ms, against 13.5, 7.1 and 4.2 ms in a build from before. On an idle one, the median write and flush with
both fixes takes 1.8 times that of release 0.4.0 ([each run](../earlier-figures.md#the-flush-marker)). That comparison does not separate the two.
