# Capacity accounting

## Problem

Placement compared loads, and asked only for 16 MiB of free space. A replica could go to a disk that its data did not fit,
and several could go to the same free space. The rebalancer filled new disks with clones, each of which takes its full size
once it is moved. Tenants got `ENOSPC` with no event before.

## What a replica needs

| Option | Result |
|---|---|
| The volume's size | Not built. It forbids thin provisioning, and is too small with snapshots. |
| The live blocks, counted by the store | Not built. It is exact, but needs a new field in a frame that release 0.3.0 must still decode. |
| The least space that a member uses, at most the size for each snapshot and the head | Chosen. Controllers already report it. |

A member's usage includes borrowed space, so the estimate for a partly written, busy volume can be twice too high. Such a
repair waits if no disk has that much. A refused placement is repeated every 10 s, and so follows the real free space.

## Reservations are derived

A stored reservation would need a write at each step of a rebuild, and a rule for each way in which one can end. Each second,
the manager instead sums what the unfinished rebuilds lack. A new leader has the same sums after its first reports.

A returning replica reports no usage until its rebuild is admitted. Counting it as empty would reserve a rebooted disk's whole
contents again, so it reserves nothing until then. For the same reason, only a rebuild without a store waits for space.

## Thresholds

Stores return borrowed space below 15% free, which is also the threshold of the existing alert. Moves start at 10%, so that
they do not race that return, and never take a target below 15%, so that none causes the next. Operators' requests stop at 5%,
which leaves the rest to repairs and to the tenants that are already there.

One replica leaves a filling disk at a time, because the manager cannot tell how much a move frees. Moving an unwritten clone
frees almost nothing and takes its full size on the target. That is now bounded by the 15%, but it is still waste: clones do
not yet share data after a rebuild. Stores now report what they share, so [such moves are no longer chosen](rebalancing.md).
