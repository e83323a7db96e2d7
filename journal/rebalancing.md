# Rebalancing counts the bytes that a move adds and frees

## The problem

Release 0.5.0 moved the first replica that was allowed to move, and assumed that it was full. That had two effects.

- **Clones grew.** A clone shares its source's files, and its copy on another disk shares nothing. On six real nodes, an image with 64 MiB of data and 50 unwritten clones took
  219 MiB. Two minutes later the rebalancer had made 72 moves, unprompted, and they took 4,800 MiB.
- **Disks ended with very different amounts of data.** After three nodes were added to three, the disks were 21% to 62% full, with replicas of at most 16%.

## Clones

The manager must know what a move frees.

| Option | Verdict |
|---|---|
| Record each clone's source, and never move a clone | Not built. Existing clones have no such record, and a clone that has been overwritten should move like any volume. |
| Compare the sum of a disk's stores with its used space | Not built. It does not say which store shares, and any other file on the file system hides the difference. |
| Each store reports the bytes of its data files that have other hard links | Chosen. The store already knew those files, and keeps the sum as a counter. |

A move that only evens out loads must free 90% of what it adds. A move off a filling disk must free 10%, and the replica that frees most goes first. The same 50 clones then
took 224 MiB at first and 192 MiB after two minutes, with no move. Each of the two runs was made once.

The figure is new in protocol 6. A node of release 0.5.0 reports 0, so its clones still move until it and their controllers are upgraded. [Bases](golden-images.md) later let clones move without a copy.

## Which replica moves

A move must still leave its source at least as loaded as its target, but it is now judged by its real data. The source's load omits what its unfinished moves and deletions will free. The
assumption of a full volume had covered that by accident.

A disk's load is the sum of its used space, its provisioned space and its replica count. One move shifts so much of the last two that no later move can correct the first, so each move must be chosen well.
We compared choices in the manager's test fleet. Three disks of 1,024 GiB hold twelve volumes of 256 GiB with 10 to 160 GiB of data, and three disks are added. The table gives the difference
between the fullest and the emptiest disk over 100 random data sets, in GiB.

| Choice among the allowed moves | Median | 90th percentile | Worst | Over 160 | Mean moves |
|---|---|---|---|---|---|
| Release 0.5.0: the first, counted as full | 199 | 332 | 455 | 69 | 15.3 |
| The first, counted by its data | 165 | 270 | 420 | 51 | 17.3 |
| The one with the largest share of data in its load | 263 | 366 | 405 | 85 | 15.5 |
| The one whose share of data is nearest to that of the two disks' difference | 119 | 203 | 252 | 20 | 17.9 |
| The same, from any source instead of the most loaded one | 101 | 185 | 213 | 19 | 19.7 |
| The same as the fourth, aiming at 1.5 times that share | 73 | 137 | 171 | 1 | 17.0 |
| The same, aiming at twice that share | 63 | 111 | 207 | 5 | 16.0 |
| **The one that leaves the two disks' used space closest** | 86 | 147 | 214 | 7 | 16.1 |

We expected the fourth to win, since it closes both differences together. It leaves the large replicas for the last moves, which are then no longer allowed. Every choice that moves them early does better.
The last was chosen although two others beat it, because their factor was fitted to this one case, and it has none. The losing choices differ from it only in the sort key of `find_move`.

Seven of 100 data sets still end more than one largest replica apart. Closing that would need exchanges of two replicas, which cost two copies each. This comparison was not repeated on real disks.
