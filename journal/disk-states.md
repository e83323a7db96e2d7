# Disks as objects with a state

## Problem

A disk was either reported or not. One that was read-only, unmounted or out of inodes looked normal, and kept getting
replicas. On one that returned only errors, the first of 23 replacements started after 375 s: a replica's grace period
ran only while its rebuild was admitted, and four were admitted at a time.

## Detection

| Option | Result |
|---|---|
| The manager counts evictions for each disk | Not built. It cannot tell a disk from its network, and never sees an empty disk. |
| The node counts failed requests | Not built. One bad sector that is read repeatedly would condemn 45 replicas. |
| A test write each second | Not built. Each is a sync beside the tenants' flushes. |
| A failed request causes a test write, and five failures in a row decide | Chosen. With 5% of requests failing, five in a row have a probability of 3 in 10 million. |

An unmounted disk is found by comparing the device and inode of its path with those of the locked directory. That check
also precedes each measurement, which would otherwise create the space reserve in the bare mount point.

A disk whose reads all fail while its writes succeed was not detected at first. [The probe now reads too](bugs/unreadable-disk-stays-healthy.md).

## A faulty disk is not lost

`Lost` tells a takeover not to wait for a member, and a read-only or unmounted disk may hold the only current copy. So a
fault only removes the disk from the replicas to retain. Only `disk remove` declares it lost.

## Who remembers an added disk

Storing the paths in the metadata is simpler. But a node must open its disks while no manager answers, and a recovery from
lost metadata needs every store's report. Rewriting `data_dirs` would conflict with configuration management. The node therefore
keeps its own file, and an addition is only an order in the leader's memory. A removal is stored, so that it also reaches a
node that is down. It names the disk's id, so that a new disk at the same path is not closed.

## Compatibility

Release 0.3.0 cannot decode a new event kind or node mode, and its managers read the same store during an upgrade. So changes
of health use `disk_error` and `disk_returned`, and a drain is an optional field.
