# The first runs of the whole test suite

`.ci/run` must pass in under 15 minutes on a 2-core VM, from a fresh clone.

## Cost

One run of each step, on a shared 2-core VM, so only the CPU times carry over to an idle one.

| Step | CPU |
|---|---|
| Build of every test binary from a fresh clone | 494 s |
| End-to-end tests (159 s of wall time with 4 threads) | 234 s |
| Simulator, with 1,000 seeds | 84 s |
| Manager | 32 s |
| Store | 26 s |
| All other tests | 16 s |
| Clippy, with most dependencies already checked | 101 s |

That fits, so the optimization levels are unchanged. The test data stays on a real file system:
tmpfs would select the inline disk engine, and take io_uring and direct I/O out of the fault tests.

## Rebuild admission

The test of 100 replicas saw 9 concurrent rebuilds under a limit of 4, at a load average of 20, and
passed when run alone. A first fix, in the controller ([local-cluster.md](local-cluster.md)), was not
enough. The log of the failing moment was not kept, so the cause comes from reading: the manager
admitted the next rebuild as soon as it had withdrawn an admission or stored a join, while the
controller could be seconds behind. Now the old rebuild counts until the controller has applied the
withdrawal and reports that it is not running. This delays the next rebuild by one heartbeat.

## Other bugs

- A replica that is evicted from a source can still be executing `Clone` when the finished clone is
  placed on the same disk. Both stores then wrote one directory, which the simulator also hit. No
  controller can know when the evicted replica finishes, so the replica locks the directory itself.
- A heartbeat that got no answer within 3 s ended the node's session and closed its poll, which the
  manager takes for a crash. A 5 s pause of the manager made `volume create` fail on a node that was
  "down". The node now keeps the poll and sends its report again.
- `down` in a copy of a running local cluster would signal the original's processes, and remove its
  sockets in `/tmp`. A pid file now names its directory's inode, and the socket path depends on the
  directory.
- The scenarios for a failed sync failed every sync for 5 ms, so an immediate retry would have failed
  too, and passed the test. A new scenario fails exactly one sync.
- The test of injected I/O errors expected a failed write to leave no file, but its first write went
  to a segment that already existed. It failed whenever that write drew an error: one run in four.
- The test of 100 rebuilds failed once at load average 27, and its output was lost. Pausing the other
  two nodes for 9 s before the kill reproduces a failure: the killed replica is then the last member,
  which never becomes stale. The test now waits until every volume is healthy before the kill, and
  passes with the same pause. That this was the original cause is an inference.

## A plan that changed during its command

`original_that_returns_after_a_recovery_from_its_copy_restarts_recovery_mode` failed once on two cores. It ran `metadata recover --yes` just as the original disk
came into use, so the plan changed between the command's two requests. The manager rightly refused it: "the losses differ from the accepted ones".
That test and one with the same steps now wait until the plan lists that disk. Their assertions are unchanged. A model that did not write the change read it, and judged both as strict as before.

## More tests at once, and a port that was taken

On 32 cores, CI took 24 minutes with 4 test threads. With 12 it takes 11 from a fresh clone, including the build of the previous release.

In one of three such runs, `removed_node_rejoins_only_without_its_data` failed, because its restarted replica got `EADDRINUSE` 0.6 s after the earlier process had stopped.
That test runs `pipevol up --detach` and `down`, so no process held a reservation while its nodes were stopped. The holder in that run was not identified.
The mechanism is confirmed: 20 clusters of 52 nodes, each stopped before the next was created, drew 16 ports twice. With the fix they drew none twice.
A cluster now [claims its ports](local-cluster.md) on disk. The Python scripts, the S3 test server and the tests' TCP exports also released their ports too early, and now keep them.
