# Shared reads of a base

## The problem

The clones of a [base](golden-images.md) link the same segment files. The check before an erasure read them again for each clone: a drain of one of 12 disks with 200 clones of 2 GiB read
about 330 GiB, where the disks hold 22. That drain took 52 s on an idle machine, and the repair of the same disk, which has no such check, 1 s. Each clone's scrub repeated the reads too.

A copy may be erased only after a copy that stays was read from its device during that operation. That rule had to hold unchanged.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Skip the shared blocks, because the departing disk keeps the base | A clone never repairs itself from a base volume, so its last intact copy of a block could still be erased. |
| A verified-at time for each file, with a maximum age | Damage since that time goes unseen, and safety would depend on a clock. |
| Check the base volume once, and let its clones cite that | The manager would have to carry evidence between controllers, and know which blocks each replica really shares. |
| A store uses another's read, if that started after its own check | **Chosen.** The evidence is the same as from its own read. It helps only checks that overlap, which those of a drain do. |

## The design

Each replica process has one table, keyed by inode and by a group of 64 slots. An entry has the slots that were read intact, and the logical time at which the first of those reads started.

- **A check's first scan** takes the logical time, and lists the store's directory. The listing gives the inodes, and proves that the store still has its links. Without it, a clone whose file was
  deleted would pass on its sibling's read.
- **Only immutable files count.** A file must have had several links in that listing, and still be shared. A clone of the store ends its sessions, because that can share a rewritten file again.
- **A failed read empties its group,** so every other clone reads and repairs that block itself.
- **Checks form a convoy.** A late one skips quickly until it reaches the first, and then all would read the same blocks at once. A store has no way to wait for another thread, so a scan that finds its
  next blocks pending reads later ones meanwhile.
- **Scans grow** from 256 to 2,048 entries while they need no reads. The copy budget charges the reads that a scan may make, so skipped blocks would otherwise cost as many round trips as before.
- **The scrub** erases nothing, and uses another store's read from its own previous pass on. The store that made a read repeats it in its next pass, so a block is still read once in each pass.
  If that store is deleted, one interval can last two passes.

The limit on seeds counted a clone in its check like one in its rebuild, so only four checks overlapped on a disk. A check now counts a quarter.

## Results

Each row is one run of `scripts/time-clones`, with 200 clones of 2 GiB on 12 disks on tmpfs. The rows are from different 32-core VMs and were not alternated, so they give no exact gain for each change.
`experiments/restart-and-clone-switches.patch` has switches for that.

| Version | Machine | First 50 clones spread | Drain | Refill |
|---|---|---|---|---|
| Before | Idle | 122 s | 52 s | Did not fit the run |
| Shared reads | Load average 30 to 65 | 50 s | 25 s | 28 s |
| And 16 checks on a disk | Idle | 60 s | 16 s | Did not fit the run |

The second run did a loss, a drain and a refill, and then checked random reads of every clone. It ended with 49 to 56 replicas and at most 2,099 MiB on each of 11 disks, and at most 656 KiB for a replica.
In the third, a creation took 47 ms, and at most 63, once the base had spread.

## What remains

- **Reads of all clones at once were slow in these runs.** The third gave 805 MiB/s for 200 clones and 4,142 for one volume, and the second 1,308 and 2,109. An [earlier commit](golden-images.md#measurements) had 5,284
  and 4,665. The [cause](bugs/truncated-task-loads.md) was in the balancer of the event loops, and is fixed.
- **A drain could nearly stop on an overloaded machine.** Its [causes](bugs/drain-restarts-slow-moves.md) have since been found, and these are the earlier notes. `nice scripts/time-clones drain --size 256M`, at load averages of 50 to 300, exceeded its 600 s once without and once with the shared reads. With 16 checks on a disk
  it took 133 s, in one run. There a batch of moves first took 1 s, and then 13 s or more, after which the manager replaced its targets. That script sets a grace period of 2 s. The cause is not confirmed.

  A later run of that command had the balancer's fix, at a load average of 110 to 160. Its first 50 clones had not spread after 2.5 minutes, so the balancer was not the cause. Five busy replica nodes each made 7,800 to 10,400 reads a second,
  of 10 to 13 KiB, with a quarter of a core. The controller's and a source's busiest loops waited for a core three times as long as they ran. That size fits a disk's window at its floor, divided among up to 32 checking shards.
  [Copies under jitter](copies-under-jitter.md) met such reads too.

  A patch on 31df3646 gave each scan a minimum size. Both variants ran once, side by side, with `--size 192M`, while the load average fell from 165 to 90:

  | `MIN_SCAN_BLOCK_COUNT` | First 50 clones spread | The replicas' CPU for that | Drain | The replicas' CPU for that |
  |---|---|---|---|---|
  | 0, as in the product | 35 s | 95 s | 3 s | 32 s |
  | 64 | 28 s | 63 s | 3 s | 24 s |

  Neither collapsed, so this shows a saving of CPU time, and does not confirm the cause. That minimum alone would let 32 scans queue 8 MiB ahead of a tenant's read, so the product [pauses between them](direct-copies.md#larger-scans-with-pauses).
  The first variant's final reads did not finish, because the script fails if a reader completes no request within its 100 ms.
