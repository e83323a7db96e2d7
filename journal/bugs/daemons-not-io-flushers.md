# The daemons did not set `PR_SET_IO_FLUSHER`

**Found by** a model that read the manual and the code, and did not write them. No hang was shown.

**Cause.** The manual mounts a volume on its controller's host. When memory is short, a daemon's allocation can then wait for the
writeback of that file system, which waits for the daemon. prctl(2) requires this state of any process in the block I/O path.

**Fix.** Each daemon sets it before it starts a thread. The manager does too, since an eviction waits for it. The call needs
`CAP_SYS_RESOURCE`, which the unit grants and the daemon then drops. Without it, the daemon logs that and continues.

**Tests.** `daemons_are_io_flushers_or_say_why_not` failed without the fix, but ran without the capability. Under systemd in an
emulated guest, every thread of the three daemons had the flag, and none of the processes kept a capability (1 run).

**Cost.** The unit's capability bounding set is no longer empty. A `qemu-nbd` proxy on that host still lacks the state.
