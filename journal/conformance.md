# Protocol conformance and fuzzing

## Problem

The frontends passed their tests with fio, libnbd, QEMU and libblkio, but a test covers only what those
clients happened to do. The existing damage tests flipped bits, so they all ended at a checksum and
never ran the code behind it.

## What was read

NBD: `doc/proto.md`, `doc/uri.md`, the negotiation of `nbd-client`, the request and timeout paths of
Linux's `nbd.c` (an older version), parts of QEMU's `block/nbd.c`, and libnbd's TLS shutdown.
vhost-user: QEMU's `vhost-user.rst`, `vhost-user-blk.c`, parts of `vhost-user.c` and `vhost.c`, and the
block chapter of the virtio specification. Linux's `virtio_blk.c` and QEMU's `nbd/client.c` were not
read; the guest workload runs both.

No deviation was found in: NBD's options, their error replies, forced TLS, size constraints, command
flags, error values, structured replies and multi-conn; vhost-user's ring states, stop, inflight
tracking and configuration reads; virtio's write-through rule, status values and request limits.

## Deviations that were fixed

| Finding | Effect | Evidence before the fix |
|---|---|---|
| NBD requires TLS 1.2; we had only 1.3 | `nbd-client` 3.24 could reach no remote export | Failed in a guest |
| No `close_notify` after `NBD_CMD_DISC` | A required step; libnbd tolerates its absence | Read |
| A detach closed a TCP socket with unread input | The reset discarded replies | 126,960 of 524,288 bytes arrived |
| A detach abandoned vhost-user requests | No completion until the export returned | Test |
| Queues restarted between `REM_MEM_REG` and `ADD_MEM_REG` | An I/O error while QEMU replaces a region | Read; our own test expected the error |
| `SET_CONFIG` closed the connection | QEMU forwards any guest write to `writeback` | Read |
| A missing call eventfd counted as "none" | At the descriptor limit, a guest got no interrupts | Read |
| A TLS export on `0.0.0.0` could print an IPv6 address | An unreachable URI | Read |
| `bench` ignored the query in `nbd:///db?socket=PATH` | It would use a server on the default port | Read |

The first plan for TLS 1.2 was a line in the manual, because the current `nbd-client` has a `-priority`
flag. Debian 12's does not, which only running it showed. The second record format took about 40 lines.
Sessions are not resumed, since that would skip the certificate checks.

A review proposed `NBD_ESHUTDOWN` for requests that arrive during a detach, as the specification
recommends. QEMU retries a request only after a broken connection, so that reply would turn a delay into
a guest I/O error. The server instead ends its output and discards input until the client closes.

The first test of the vhost-user detach also passed without the fix: its 200 ms write ended before the
detach began. Running each new end-to-end test against an older build showed that.

## Block status for one extent

`qemu-img map` took 19.9 s for 32,768 extents, and `nbdinfo --map` 0.024 s (one run each, optimized
build, busy 2-core VM). QEMU asks for one extent at a time, and the replicas listed up to 4,096 ranges for
each. The median request took 276-294 µs for a length of 2 GiB, 197-207 µs for 16 MiB and 130-137 µs for
1 MiB (three runs). A fixed small length would need 500,000 requests for an empty 500 GiB volume, so the
length follows the previous extent's.

With debug builds on the overloaded VM and 8,192 extents, the median request took 1.4-6.0 ms with the
change and 2.3-14.3 ms without (three runs). Mapping 512 extents and a 500 GiB hole takes 764 requests
instead of 762. The gain for a whole map is not established: one map of 1,024 extents cost more server
CPU with the change (1.9 s against 1.2 s), and two attempts with 4,096 extents timed out at load averages
of 8 to 20. It needs optimized builds and a quiet host.

## Deviations that stay

- `NO_HOLE` reserves nothing, and a write to an allocated range can fail with `ENOSPC`.
- A connection beyond the limit is closed, not refused with an option error.
- A TLS 1.2 connection never changes its keys. Closing it at the record limit would fail a kernel device.
- NBD has no session id, so a write on a connection that the client abandoned can still take effect
  after its retry. The client's timeout must exceed the volume's.
- A failed virtio read reports a used length of 1, although the status is not the first writable byte.
- A queue needs a kick eventfd. There is no dirty log, packed ring or legacy `FLUSH_OUT`.

## Fuzzing

`cargo-fuzz` would add coverage guidance, but also a second toolchain and a second build, and CI would
not run it. Our inputs are short and a valid sample of each is easy to make, so seeded mutation of valid
input is used. Each test names the outcomes that its fixed seeds must reach. That check failed at once
for the NBD request generator, which never made a valid flush.

A store's checksums form a chain: page, descriptor, manifest, superblock, and each log record to the
next. The test changes one payload, and then replaces the old checksum with the new one wherever it
occurs, recursively. It needs to know almost nothing about the formats.

On the unchanged store, 24 of 30 two-second runs failed. The network parsers had no failure.

| Input | Failure | Fix |
|---|---|---|
| Superblock | A read of up to 2^64 bytes for the manifest | Compare with the file's size |
| Manifest | Index out of bounds; overflow in the space policy | Check partitions, references and counts |
| Log record | Overflow of a block index | Check each operation before it is applied |
| Index page | Underflow in a merge of unsorted entries | Check the order in each window |
| Slot bitmap | Underflow of the free count | Compare with the manifest's counts |
| Index page or manifest | Endless sweeps, for a used slot or page that nothing refers to | Sweep a file only once |
| Store requests | Endless checkpoints in an idle store | The `Compact` strategy evacuates only under load |

The last row needs no damage, but that strategy is off by default. A panic stops only one task, whereas
a failed allocation aborts every replica in the process and an endless sweep uses its disk forever.
The order check adds one comparison per entry to each merge; it was not timed.

Writing the witness test showed that the file had no checksum, so damage that lowered its position
would have proved the continuity of a store that had lost writes. The selector word now holds one.

After its last failure was fixed, each store test ran for at least 19 s of CPU: 15,000 cases for
requests, over 20,000 each for log records and index objects, 39,000 for the manifest and 128,000 for the
superblock. The tests of virtqueues, vhost-user messages and TLS records ran for 12 to 19 s of CPU, and
the others for 8 s (750 to 950,000 cases). The last failure appeared only after about 19,000 manifest
cases, so longer runs will probably find more.

The harness's own tests plant a panic behind a boundary value (found at seed 3,066), a caught panic and
a 1 GiB allocation. Not fuzzed: well-formed but wrong replies to a controller, the replies in `bench`'s
transmission phase, and the formats that libraries parse (JSON, TOML, X.509).
