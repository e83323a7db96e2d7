# Mapping a volume to a kernel block device

## The problem

A block device on a host took `nbd-client`, a `qemu-nbd` proxy and `flock`, all run by hand. `nbd-client` 3.24 does not reconnect, nothing passed on a resize, and the proxy
reconnected to whatever listened at the socket's path. Every attachment of a volume on a node has the same path, so a mounted file system could resume after another host had used the volume.

## What the kernel does

These facts are from `drivers/block/nbd.c` in Debian's 6.1.197 and 6.12.124.

| Question | Answer |
|---|---|
| When is a dead socket's request sent again? | Only from its timeout handler. Neither the socket's death nor a reconnect does it. |
| What does that handler do with several sockets, or with a nonzero timeout? | It shuts down the request's socket, even a live one, and queues the request again, without limit. |
| With one socket and a timeout of zero? | It queues the request again only if its socket has been replaced. Otherwise it logs a line and waits again. |
| How often does the handler run? | At the queue's `io_timeout`. Netlink sets that to the timeout, or to 30 s for zero, but sysfs can change it afterwards. |
| What does the dead-connection timeout do? | A request that finds no live socket waits that long. Then all fail at once, until a socket is replaced. |
| What does a reconfiguration do with a socket that is not needed? | It drops it and reports success. Nothing reports whether a socket is alive, except a multicast message at its death. |
| What is the backend identifier? | A string in sysfs that a reconfiguration must repeat. It is printed into one page without a length check. |
| What does a resize do? | 6.1 sets the size. 6.12 first drains the queue, while it holds the lock of all generic netlink commands. |

The kernel always shuts down a socket before it repeats one of its requests. The controller sees that as a close, so the existing rule for closed connections
covers the first copy, and the data path needed no change.

## One connection

The first version had four connections and a request timeout of the I/O timeout plus 5 s. It is commit f50c91c4, and `scripts/test-mapping crash --io-timeout 30s` there measures it.
It passed every test, and was replaced for two reasons.

**The pause.** The longest request of a verifying fio on ext4, through a SIGKILL of the controller and its immediate restart. Release builds alternated in an emulated
6.12 guest on a busy 32-core VM, with the default I/O timeout:

| Design | Longest request |
|---|---|
| Four connections | 35.3, 35.9 and 36.0 s |
| One connection, no timeout, a timer of 2 s | 2.3, 3.9 and 2.1 s |

With `--io-timeout 10m`, the first design would pause for ten minutes.

**Lost replies.** On 6.1, `mke2fs` took over 20 s in four of five fresh guests, and the tests still passed, because the request was repeated at its timeout. My first guess was slow zeroing, since 6.1 has no
write-zeroes. The kernel's stacks showed only two of the four receivers. Each is a work item that never returns. If a worker thread takes long to start, the queue's rescuer thread takes all pending
items and runs them in turn, so those after its first never run. Emulation on a busy host was enough for that. By the source, it can get worse: such a receiver starts when the one before it ends, and then reads a socket that
has a receiver already, so a read could get another's bytes. I did not reproduce that. Two guests with 6.12 had no such delay.

| Other option | Why not |
|---|---|
| Several connections with a short timeout | Every slow request would cost its socket, and an unavailable volume would never return `EIO`. |
| Adding the sockets one at a time | Nothing shows that a receiver has started, and the pause would remain. |

**The cost** is one queue of 128 requests, and one kernel thread for the replies. No machine with the driver and without emulation was available, so the kernel's rate is unknown. The controller's side is
not the limit for 80,000 writes/s: `pipevol bench` on the busy VM gave 144,000, 121,000 and 142,000 writes/s on one connection at depth 128, and 256,000, 185,000 and 171,000 on four at depth 256.
The kernel also logs a line every 2 s for each waiting request, which is why the timer is not shorter. ublk would give several queues, but Debian's 6.1 cloud kernel lacks it.

Without a timeout, the kernel would wait forever for a controller that is frozen or never returns. So the mapper sets one once its handshakes have failed for the I/O timeout, and removes it when one succeeds.

## Resizes

On 6.12 a resize waits for the outstanding requests, and no device can reconnect meanwhile. If the controller crashed in that instant, a device without a timeout would hang for good, with the lock. The mapper therefore
sets a timeout for the resize, after a write to sysfs that drains the requests with the short timer. Such a crash then fails that device's requests, and delays the reconnects of the others by up to twice the I/O timeout.

I aimed at that window: under two verifying loads, each round resized the volume and killed the controller 0 to 1.2 s later. 6.1 passed 20 rounds. 6.12 returned `EIO` in its twelfth, which fits this cause, though
I kept no kernel log that proves it. One round on each kernel paused for 35 s, as requests have the long timer during a resize. No read returned wrong data. The mapper cannot hold back a device's requests, so it cannot close the window.
A queue depth of 4 during the resize did not shorten it under emulation (278, 206 and 169 ms, against 371, 164 and 163 ms at depth 128), and was dropped.

These ways to close the window were considered from the driver's behaviour above, and none was built:

| Option | Why not |
|---|---|
| Route the device through a relay in the mapper during the resize, which repeats requests after a crash | A crash of the mapper would then have the same window, and each of the two changes of socket pauses for up to 2 s. |
| Keep a duplicate of the controller's end of the socket | The requests that the dead controller had read would still get no reply. |
| Freeze the file system first | That stops no read, and no user of the raw device. |
| Map the largest size, and grow a device-mapper target above it | A suspension holds requests without the netlink lock, so this would work. But every request would pass a second driver, and each mapping would have two devices to recover. |

Every step that drains the queue runs on a thread of its own, because it may need a reconnect to finish.

## Other decisions

| Question | Choice | The alternative, and why not |
|---|---|---|
| How the export is recognized | `NBD_INFO_DESCRIPTION` has its volume and export ids, and is checked on the socket that the kernel receives | A socket path for each export would change released URIs. Asking a manager would race, need a credential, and fail while the managers are down. |
| How a resize is noticed | An `NBD_OPT_INFO` each second, which also gives the I/O timeout and the health | A notification would need a private NBD extension. |
| Where the mapping is stored | In the backend identifier | A file and a device cannot be created in one step. The mapper's file holds only what the next handshake shows again. |
| How a device fails | It stays configured, with no time to reconnect | A disconnect frees its number at the last close, and a container's device node could then lead to another volume. |
| How `unmap` finds a user | It sets `DISCONNECT_ON_CLOSE` and closes its own descriptor, so the kernel counts the openers | `O_EXCL` misses a database on the raw device, and a scan of `/proc` misses loop devices and races. |
| Sector size | 512 bytes | 4,096 would refuse the partition tables and file systems that guests and `nbd-client` have made. |

## Under orchestrators

Nomad 1.11 and a kubelet 1.34 found no fault in the CSI driver; [docs/nomad.md](../docs/nomad.md#what-was-tested) and [docs/kubernetes.md](../docs/kubernetes.md#what-was-tested) say what ran.
The test installs the chart itself, with a pull policy of `Never`, so the plugins run in their real pods while the sidecars' containers wait. That covers the mounts, the mount propagation and the image, which a
plugin on the guest's own file system would not. Nomad's `alloc logs` connects to the address that a node advertises, so the guest advertises its forwarded loopback port.
