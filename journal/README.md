# The journal

Each entry records one design decision: the problem, every option that was tried with its figures, and the wrong guesses. An entry
describes the code at the time of its decision, and the [manual](../README.md#documentation) describes it now. An entry that a later decision
has replaced, in whole or in part, is marked **superseded**, and begins with what has changed.

The [bug reports](bugs/README.md) have their own index.

## Speed of the main job

| Entry | What it found |
|---|---|
| [Where the time of one write goes](speed.md) | The first roofline and profile. A 64-byte TCP message costs as much as ten batched blocks, and no single function is the bottleneck. |
| [The tail of the write path](write-path-tail.md) | The controller's sends dominate the CPU time, and the p99 follows the time that the VM's host withholds. |
| [Batching and polling by the kind of client](pacing.md) | **Superseded.** Polling helps only a client that keeps its queue full. Ending it saved no CPU time until writes were also batched. |
| [Fifteen light volumes on one server](shared-server.md) | The tail of 15 light volumes came from scrubs that started together, not from the scheduler. |
| [Which event loop runs a task](task-migration.md) | **Superseded.** Tasks move between event loops by measured load, because waking an idle virtual CPU costs about 50 µs. |
| [Event loop, buffers and links](event-loop.md) | Why the data path uses epoll and one state machine for each task, and neither Tokio nor io_uring for sockets. |
| [The controller daemon: what runs where](controller-daemon.md) | Connections and shards are separate tasks with mailboxes, whose cost is for each batch. |
| [Latency by stage](stage-latency.md) | Each node summarizes its own latency samples, which shows where a stall was without a change to the protocol. |
| [Fewer messages and wake-ups](wake-ups.md) | Fuller event loops and longer batches saved a third of the CPU time. Waking a shard once for each batch gained nothing, and light neighbors became slower. |
| [One sequence, many channels](channels.md) | One shard with its work on bytes in other tasks beats several shards on one link. The store's task is the serial limit. It has the first design of channels. |
| [A flush costs two device waits](flush-path.md) | A flush takes two device waits and six messages, and the syncs of one round share a device flush. |
| [Riding out a slow disk](slow-disk.md) | A staging ring that grows with the load rides out a slow disk. It also explains why the flush p99 of 0.5.0 was seconds. |
| [The cipher of TLS records](record-cipher.md) | ring is faster on CPUs with VAES and without AVX-512, and AWS-LC on the others. |
| [The rules of channels](channel-rules.md) | Every frame of a link has a number, so the state machines see one ordered link and no rule changed. |
| [Channels in the daemons, and the default shard count](one-shard.md) | **Superseded.** One shard with channels saves a quarter of the cores, but had a longer tail at 80,000 writes/s, so the default stayed at two. It also says what limits 15 light volumes. |
| [The store's task](store-task.md) | Staging in the link's subtask and paced checkpoints bring the store's task to 1.5 µs for each write. The aim of 1 µs is missed. |
| [A database's other traffic](database-traffic.md) | Larger pages, reads, a log writer and scans, beside release 0.5.0. |
| [Small requests beside large ones](bulk-writes.md) | Large writes stay unsequenced while small requests pass them, which changes no rule and no message. |
| [The slowest writes at high rates](slow-writes.md) | A tracer charges each slow write to its cause. One shard became the default, and the main gain is that a busy volume's threads poll, so that they keep their cores. |
| [The CPU time of light volumes](light-volumes.md) | Holding a single write for the next saves 40% of the cores of 15 light volumes. A model of the messages alone takes 3.7 cores. |
| [The CPU time of the main job, of a commit and of encryption](cpu-time.md) | A store on tmpfs runs its journal itself, which saves two of six cores at depth 1. The supposed cost of encryption was mostly the order of the trials, and the target of 2.9 cores is missed. |
| [The last trials of 0.6.0](final-trials.md) | A p99 of 5 ms at 80,000 writes/s did not recur on a quiet VM, and no revert changed it. Whether 256,000 writes/s hold depends on the VM's host. |

## The store and its disk

| Entry | What it found |
|---|---|
| [The store's index](store-index.md) | A base run and two deltas need about 17 merged entries for each write, and two filters for each read. |
| [The store's CPU time per request](store-cpu.md) | A two-level B-tree and prefetching made the memtable cheaper, and the targets were still missed. |
| [The store's log and recovery](store-recovery.md) | The durable marker lives outside the log, so that recovery can tell a torn tail from damage. |
| [Finding free space](free-space.md) | **Superseded.** Filling holes beat compaction, which wrote each block 2.3 to 2.6 times. |
| [The staging ring and the one-round commit](staging-ring.md) | **Superseded.** A replica acknowledges from a ring in shared memory, so a write waits for no device. |
| [One journal for each disk](disk-journal.md) | One journal for each disk holds the tail of every store's log, so that small flushes share a sync. |
| [Disk backend](disk-backend.md) | When a disk uses inline calls, io_uring or worker threads, and why syncs never use io_uring's pool. |
| [Local index damage](index-damage.md) | A bad index page loses only the range that it maps. Queries derive the loss, and only a checkpoint records it. |
| [Disks that another program fills](full-disks.md) | A store retries below its own logic and preallocates its log, so a disk that another program fills stays readable. |
| [Scans and large writes on an aged volume](aged-scans.md) | An aged scan was already at the disk's rate for its pattern, so scanned data is defragmented and large writes go to empty extents. |
| [Reads with a cold index](cold-index.md) | Keeping run descriptors in the cache halves the file reads of a random read on a full server. |
| [Golden images: clones that stay thin on every disk](golden-images.md) | A base is several ordinary volumes, and a rebuild starts from a stale clone of it. Clones share index pages without a new format. |
| [The main job on large volumes](large-volumes.md) | At 20 GiB a store released and reallocated its space forever, and a small index cache let stalled syncs stop writes. |
| [Store format 7, and the refusal of a downgrade](store-format-7.md) | A new store format alone would let release 0.5.0 overwrite the journal, so the version of the disk's identity rises too. |

## Replication

| Entry | What it found |
|---|---|
| [Three state machines in the controller](controller-structure.md) | A router, a machine for each shard and one for the volume exchange messages, so that the simulator runs all three. |
| [Reads without a clock](read-confirmation.md) | A lease fails on a frozen host, so every member answers a ping that was sent after the read arrived. |
| [Keeping unflushed writes in the controller](retained-writes.md) | The controller keeps each write until two members have synced it, instead of marking lost writes as unreadable. |
| [Writes that may be lost with their controller](possible-loss.md) | The membership names the export that writes, so that a new controller can fail it if writes may be lost. |
| [Fencing abandoned writes](abandoned-writes.md) | A write that overlaps another connection's waits for proof that its own connection is open. |
| [Eviction and takeover: where the first design changed](failure-handling.md) | **Superseded.** Counterexamples that changed the first rules for eviction and takeover. |
| [Which delays evict a member](eviction-decision.md) | **Superseded.** A timer runs only while the other members are prompt, so a delay that they share evicts nobody. |
| [One compare-and-copy loop for rebuild, reconciliation, verification and scrub](rebuild.md) | Change stamps find the candidate ranges, and one loop compares and copies for rebuild, takeover, verification and scrub. |
| [What a salvage selects](salvage.md) | A salvage waits for replicas that open slowly, and never repeats a snapshot that every shard has. |
| [A host that is restored with its memory](restored-memory.md) | Which restores of a host with its memory leave evidence, and which cannot. |
| [A node's memory and descriptors](memory-budget.md) | A volume may use as much memory as stays free, which bounds a node without fixed shares. |
| [Failing a backlog within one timeout](backlog-timeouts.md) | A circuit breaker on each connection fails a backlog within one I/O timeout. |
| [One budget for copies and checks](copy-budget.md) | One budget of bytes for each link and disk paces every copy and check, with a floor for which tenants slow down. |
| [Changed blocks](changed-blocks.md) | A diff compares the versions that two snapshots read, so reverts and deletions need no rule. |
| [Excess latency decides that a member is slow](excess-latency.md) | A member is slow by how long requests waited for it alone. |
| [A slow member becomes a learner](learners.md) | A slow member keeps its link and the write stream, and joins again as a finished rebuild does. |
| [Snapshot groups](snapshot-groups.md) | Each controller holds its cut until the manager has seen all, and its commit says whether that hold lasted. |
| [The memory of a learner's backlog](learner-backlog.md) | Freeing the backlog of a learner stalled its shard for 90 ms or more, so the backlog now goes to pages that another thread prepares. |
| [A controller that would drop to one copy](suspect-controller.md) | A controller that alone cannot reach its members waits for half of the I/O timeout before it drops to one copy. |
| [What a tenant waits for beside a rebuild](copy-tail.md) | Beside a rebuild, the p99 comes from the kernel's run queues. Real-time priority met both targets with the same executable. |
| [Slow members and repair against their targets](repair-targets.md) | Every target for a slow or dead machine, with its measurement and what stands in the way of those that are missed. |
| [Copies on hosts that wait for cores](copies-under-jitter.md) | The jitter of hosts that wait for cores slowed the copies, so their size now follows it. |
| [Shared reads of a base](shared-reads.md) | The checks of clones share a read of their base only if it began after them. |
| [A forwarded write that is sent again](repeated-writes.md) | How a write that a migration sends again is kept from taking effect twice. |
| [Direct copies between replicas](direct-copies.md) | The target fetches blocks into memory, and the controller's repair names their checksums, so the copy link needs no order and no trust. |
| [A member whose host lacks CPU time](cpu-shortage.md) | Stolen time preceded most evictions on noisy VMs, so a replica node reports its shortage, and the controllers wait for it. A real fault on such a host is then found late. |

## The manager and operations

| Entry | What it found |
|---|---|
| [One leading manager, fenced by one record](manager-leadership.md) | One leader record, which every transaction compares and replaces, fences a deposed leader on both metadata stores. |
| [Placement and repair as one rule](placement-and-repair.md) | **Superseded.** The manager derives each replica's directive and stores no plans, so overlapping moves need no special cases. |
| [Capacity accounting](capacity.md) | A replica needs the least space that a member uses, and reservations are derived each second. |
| [Disks as objects with a state](disk-states.md) | Five failed test writes in a row mark a disk as faulty. Only an operator declares it lost. |
| [Maintenance periods](maintenance.md) | A maintenance period has an end time, so that a reboot starts no copies and a forgotten one does no harm. |
| [Damage in the metadata](metadata-checksums.md) | Each record has a checksum, and each transaction is followed by an empty one, so damage cannot select an older commit. |
| [Recovery mode](recovery-mode.md) | The manager, not the takeover, rebuilds old metadata from what the stores report. |
| [Names in a metadata recovery](recovered-names.md) | After a recovery, the order of creation decides which volume keeps a reused name. |
| [Exact evidence of old metadata](old-metadata.md) | **Superseded.** Replicas stored a counter of changes to the healthy set, as proof of old metadata. |
| [Narrowing the documented limits of recovery](recovery-limits.md) | **Superseded.** Ten of eleven suspected gaps in recovery were real, and four gave a stale read. |
| [Advice for an unavailable volume](safe-advice.md) | The controller reports the kind of outage and the manager chooses the advice, so a salvage is advised only where it loses least. |
| [Identity, grants and TLS](security.md) | Certificates, grants, and a TLS record layer of our own that saves rustls's copies. |
| [Monitoring, the package and the runbook](operations.md) | What a real Prometheus, the Debian package and drills of the runbook found. |
| [A fleet of real processes on one machine](fleet.md) | Real daemons held at 400 servers on one machine, and failed at 1,000. |
| [Command times at ten times the size](command-times.md) | Of 43 commands at ten times the usual size, only a drain grew faster than its input. |
| [Each part of the manager's state has one owner](manager-ownership.md) | Each part of the manager's state has one owner, and 1,000 seed traces stayed identical. |
| [Rebalancing counts the bytes that a move adds and frees](rebalancing.md) | A move is judged by the bytes that it adds and frees, so clones no longer grow. |
| [Mixed versions](mixed-versions.md) | A versioned codec and a feature level let a cluster roll from the previous release. |
| [Planned stops](planned-stops.md) | A replica serves until its eviction is committed, and `cluster restart` rolls the nodes. |
| [Backups](backups.md) | Packs of 4 KiB blocks with an index for each region make an increment of 1% cost 1%. A job's own threads had looked like a queue to the copy budget. |
| [Repair on a fleet of 60 VMs](fleet-repair.md) | On 60 VMs, release 0.5.0 used 4 to 25% of its links for repair. |
| [The controller's handover](handover.md) | A handover is a crash at a moment when nothing is in flight and everything is synced, so it needs no new safety rule. |
| [Live migration](live-migration.md) | The second export forwards whole operations to the owner, and the volume moves with the source's synced stop. |
| [Admitting rebuilds by a budget](repair-budget.md) | The manager admits rebuilds by bytes for each link and disk, with the fewest copies first. |
| [Finding and replacing a slow node](slow-nodes.md) | Every second counts toward the grace period, and each MiB of progress takes one back. The manager locates a slow node from the controllers' reports. |
| [Repairing a volume whose controller is lost](repair-owner.md) | Another controller owns a volume for its repair, while the export stays recorded for the lost node. |
| [Schedules](schedules.md) | One record lists the unfinished runs, and each step finds its earlier result. Five rules keep a schedule from deleting what is still needed. |
| [A heartbeat carries what has changed](partial-reports.md) | The manager parsed 40 MB of JSON a second. Sending only the entries that changed helped, and its profile is now flat. |
| [The fleet on 60 VMs, with release 0.6.0's repair](fleet-second-run.md) | No flushed write was lost on 60 VMs. A rack's repair was limited by the path through the controllers. |
| [Projects, tokens and quotas](projects.md) | A project is a prefix of each name, which the server adds before the rules see a request. |
| [Encryption at rest](encryption.md) | The shard encrypts at admission, because a router exists before any manager has sent the key. |
| [The fleet page, and the forecast of full disks](fleet-page.md) | Static files call the public API. The forecast takes the lower rate of two half windows, so an import raises no alarm. |
| [The manager in a burst](manager-overload.md) | In a burst, one unfair lock made running nodes time out. Heartbeats now wait in a fair queue that commits bypass. |
| [The fleet on 60 VMs, with direct copies](fleet-third-run.md) | No flushed write was lost, and in one window volumes spent less time below three copies than in release 0.5.0. A rack's repair is now limited by the cores, and a capped disk delays flushes longer than before. |

## Clients

| Entry | What it found |
|---|---|
| [The vhost-user-blk frontend](vhost-user-blk.md) | Why the virtqueue is our own, and how a misbehaving client is kept from blocking other tenants. |
| [Protocol conformance and fuzzing](conformance.md) | Where the frontends deviated from the NBD, vhost-user and virtio specifications, and what fuzzing found. |
| [Tenant workloads](tenant-workloads.md) | How ext4, xfs and PostgreSQL run on a volume through faults, on a kernel without the NBD driver. |
| [Mapping a volume to a kernel block device](volume-map.md) | A mapped device has one connection, because with four a controller's crash paused it for 35 s. |
| [The CSI driver, and an orchestrator's detach](csi.md) | An orchestrator's detach acknowledges only the loss of unflushed writes. |

## Verification

| Entry | What it found |
|---|---|
| [The deterministic simulator](simulator.md) | When the deterministic simulator allows a loss, and the bugs that its seeds found. |
| [Failing seeds](failing-seeds.md) | Each long run of fresh seeds, and the cause of each violation. |
| [Model check of the membership protocol](model-check.md) | An exhaustive check of the membership protocol, which reproduces each bug in its rules as a named weakness. |
| [The history checker is online and compares pairs of versions](history-checker.md) | An online zone test checks linearizability exactly, in bounded memory. |
| [An independent check of the guarantees](promise-check.md) | A checker that shares no code with pipevol, and the losses that each of its runs found. |
| [Showing that the checkers can fail](deliberate-bugs.md) | Bugs that are inserted on purpose show that each checker can fail. |
| [A test device below the file system](test-device.md) | A device below ext4 and xfs drops unsynced sectors, and loses no flushed write. |
| [Power loss and separate kernels](separate-machines.md) | No flushed write was lost in power losses on four VMs. |
| [The local cluster and the end-to-end tests](local-cluster.md) | How a local cluster tracks its processes and ports without a supervisor or root. |
| [The first runs of the whole test suite](test-suite.md) | What the suite costs, and the bugs that its first runs found. |
| [The faults of release 0.2.0, before and after](fault-rows.md) | The faults of release 0.2.0, each run before and after its fix. |
| [Second reading of changed tests](test-replacements.md) | A second reading of changed tests, and the allowances that it tightened. |
| [Second reading of the last test changes](late-test-changes.md) | The continuation of that reading. |
| [Second reading of the test changes of 0.6.0](test-changes-0.6.md) | A second reading of the tests that 0.6.0 changed, and of its new mechanisms. |
| [A second reading of the later changes of 0.6.0](second-reading-0.6.md) | A model's reading of further changed tests, and of the new mechanisms where they meet. It found a schedule that would have deleted recent backups. |
| [Three rules without a test](missing-tests.md) | Three rules that had no test. None hid a bug. |
| [A rebuild test timed out on an overloaded host](slow-rebuild-test.md) | A test that timed out on an overloaded host was slow, not stuck. |
| [Untried leads](untried-leads.md) | Suspicions that nobody has confirmed. |
| [Second reading of the last checker changes](second-reading-promises.md) | Each change to a checker, compared with the promise that it checks by a model that had not written it. |
| [The manual, tried by a newcomer](newcomer-test.md) | A model that had read only the manual set up a cluster, served a VM, upgraded and restored a backup. |

## Measuring

| Entry | What it found |
|---|---|
| [The load generator checks every read without regenerating data](load-generator.md) | The load generator checks every read at the cost of one comparison. |
| [Benchmarking in the reference layout](reference-benchmark.md) | Why one replica has the real disk and two use tmpfs, and three regressions that this layout showed. |
| [A control for the main job](benchmark-control.md) | **Superseded.** A model of the write path served as the control for noisy VMs. |
| [The baseline for all later timings](baseline.md) | The figures of the first complete data path. |
| [The published figures of earlier releases](earlier-figures.md) | The published figures of earlier releases, with the only measurements of a peer and of two cores. |
