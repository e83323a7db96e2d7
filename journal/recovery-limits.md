# Narrowing the documented limits of recovery

> **Superseded.** [Recovery mode](recovery-mode.md) replaced the signs of old metadata, and [confirmation rounds](read-confirmation.md) replaced the lease.

## Problem

Reviews had left a list of suspected gaps, most of them documented as limits. I wrote eleven simulator
scenarios for them before changing the product. Ten failed, four with a stale read and no error.

## An unmarked copy of old metadata

Two evicted replicas that only crashed look like a valid healthy set to metadata from before their
eviction. They were down, so they cannot know of it. The evidence must come from elsewhere.

| Option | Result |
|---|---|
| Treat every manager start as a restore | After a power loss, a degraded volume would wait for its dead node. |
| The inode or a volatile witness of the manager's database | Neither works with etcd. One misses a copy in place, and the other a reboot. |
| Replicas store the membership's revision | The stale replicas have the old revision, and it changes the store format. |
| The controller's node stores the revision | Chosen. It works with both metadata stores and after a reboot. |

The node writes the revision when its assignments change, and not before it acts on the commit, so a
hung controller disk cannot block an eviction. A crash between the two loses that one revision.

Replicas give three further signs: a higher fence, a newer non-member, and a member with a rebuild
marker from an epoch that served. The first was already used, but only in memory, so one restart of the
controller removed it. The second led to an adoption, which took the second-newest replica while the
newest was down. Each now commits the flag that `metadata restore` sets. A newer non-member also occurs
when the members lose power, and then costs a wait for the other stale replicas.

A test that old metadata deletes no later replica found another bug. The manager refuses a healthy set
with an unlisted disk, and a live controller repeated that commit forever. The volume showed as healthy
and could neither evict nor take a snapshot. The controller now removes the unlisted members.

These signs were later [replaced](old-metadata.md) by the third option.

## Salvage

- **Partial snapshots.** A rebuild gives its target the whole catalog first. The marker now records the
  first generation that the target lacked, and a salvage deletes the snapshots from there. Deleting all
  snapshots would lose the best restore points. A position for each snapshot in the metadata would be
  exact for repeated creations too, but is up to 32,768 positions in a record that each commit rewrites.
- **The marker's encoding.** A new field would make the logs of existing stores undecodable, and a new
  variant would block takeovers on replicas that are not upgraded. It is stored as an empty cursor.
- **The first replica to return.** A salvage without data now ends. The same defect had a more likely
  form: after a long outage every timeout has passed, so a salvage right after starting two replicas
  took the one that opened first. A salvage now restarts the takeover and waits for every answer.

## Equal clone states

A clone's position was the source's sequence in epoch 0, and a salvage can reuse a sequence. I did not
reproduce different data in a cluster, which needs that coincidence. Comparing the stores would delay
every clone by a scan. The clone now keeps the source's epoch too. Members have one content for a
snapshot within an epoch, so equal states imply equal data, and the rule for epoch 0 is gone.

## Round trips above the lease

A successor must fence some member. If every member has granted a request that was sent after a result
was ready, no successor served at that time, whatever the clocks do. A valid lease still answers at
once, so the common path has no new wait.

## Emptying a stale replica

With 64 KiB free, a replica that had received the whole-volume trim was still reported as full after
10 s. A flag in `Open` looked like the general mechanism, but is unsafe: a delayed `Open` of an abandoned
link could destroy a store that has since been rebuilt, and the fence is unknown before recovery.
`Discard` is a request on the open, fenced link. It marks the superblock as incomplete, and the next open
clears the directory as it does after an interrupted clone.

The same request now replaces a store whose index was unreadable twice. Reporting that as damage was
rejected, because a transient error on the last member would then destroy the volume.

The scenario with a lost member was the one that passed before its fix, probably because the trim freed
too little to notice.

## The error for lost writes

A flush from a client that had disconnected could consume the error, and its repeated flush succeeded.
Marking that client's waiting flushes in each shard was not enough: one shard can answer before the
disconnect while another still syncs. The router now clears the error, when it completes a failed flush
for a connected client.
