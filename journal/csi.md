# The CSI driver, and an orchestrator's detach

## Problem

Kubernetes and Nomad manage volumes through the Container Storage Interface. An orchestrator differs from an operator in three ways, and each breaks an assumption of the API.

- It repeats every call until that succeeds, and the plugin can be killed in the middle of any.
- It detaches by itself. A detach was also the operator's acknowledgement of lost writes, so a pod's restart would have hidden a salvage.
- Its node plugin runs on every host, beside tenants. The only credentials allowed everything or read everything.

## The release

Design: the membership records whether only unflushed writes caused the failure of its exports (`has_only_unflushed_loss`). Only the takeover that finds such a loss sets it, and every other
cause clears it through `Membership::fail_exports`. So the loss of an older release, and any cause that is added later, waits for a person.

| Option | Why not |
|---|---|
| The plugin reads the volume's `reason`, and refuses to detach after a salvage | The volume stays attached to a dead node, and a loss that a takeover finds *after* the detach is never seen. That is the usual order: the node dies, the orchestrator detaches, and only then does another controller take over. |
| A detach that ends the chain of exports if the present loss is acceptable | A salvage, a lossy recovery or a returning replica can find a loss while no pod runs. A person who detaches is there to see that, and an orchestrator is not. |
| Clear the loss at the next attach | The old writer then stays recorded while the volume is unused, and a later power loss raises an alarm for a client that does not exist. |
| **A release keeps the chain, and restarts it under a new id once the old export is fenced** | Chosen. The controller needs no new rule: it sees an attached volume without a client, as after a recovery that removed the export. |

Two cases were found while writing the tests.

- A salvage did not touch an export that had already failed, so it would have kept the cause "unflushed". It now commits the other cause first.
- A salvage fails only the exports that existed at its request. A release during a pending salvage would have moved the chain past that id, so it waits for the salvage.

`released_exports.rs` in the simulator's tests has both, and the three orders of a salvage and a release.

## State

The plugin stores nothing about the cluster, so any instance can repeat any call.

- **A volume's id is its name.** An opaque id would protect against a reused name, but operators and static volumes need the name, and Kubernetes never reuses one.
- **A label identifies the request** that created a volume, and is stored in the same transaction. Without it, a claim named like an operator's volume would have adopted and later deleted that volume. For this,
  `POST /v1/volumes` gained a `snapshot`: a clone followed by a resize and a label has two states in which a kill leaves a volume that looks foreign.
- **A CSI snapshot is a native snapshot.** I first chose images, which outlive their volume as the specification prefers, and have the global names that it needs. But each image is a volume with its
  own copies. Seven daily snapshots of 6,000 volumes would be 42,000 more volumes, and after a disk's loss each would be rebuilt in full. So `DeleteVolume` fails while the volume has snapshots, which the specification allows.
- **A clone uses a temporary snapshot,** named after the clone. A repeated call replaces it, because one from an abandoned call may be months old.
- **"Not found" is not believed during a metadata recovery,** since `ControllerUnpublishVolume` would then succeed for an export that still serves.

## Formatting

`blkid` exits with the same status for "no signature" and for a device that it could not read. So the plugin formats only if it has itself read 5 MiB
of zeros at both ends. That also protects a database's raw volume, which has no signature.

That rule would block a volume for ever after an interrupted `mkfs`. A marker on the device does not survive `mkfs`, which wipes both ends. So a file in the staging directory says that the volume was blank under this export's id. The plugin erases the
remains only if that id is still current, and the device has no complete file system. With the file alone, a host that crashed after `mkfs` could have erased the volume months later. If the volume moves to another node in between, staging
fails with a message, and nothing is lost.

## Other traps

- A read-only bind mount does not protect a device node, so a read-only block volume also gets `blockdev --setro`. One device is then read-only for all of its targets or for none.
- A bind mount of a device node does not open the device. The mapper would unmap it, and the stale path would expose the next volume with that number. Unstaging therefore also checks the mount table.
- Propagation can show one mount under two paths, which would look like a second target. Mount points are compared by their parents' inodes.
- tonic drops a handler when its caller's deadline passes. Each changing call runs in its own task, and a second one for that volume gets `ABORTED`.

## The node plugin's credential

It can call one route, which lists the attachments of its own node. It cannot attach, since a compromised host could then read any detached volume. The alternative was no credential at all, with the export's id in the publish context. The context is
stale after `node evacuate` or an operator's detach, and has neither the size nor the health of the volume.

## Tests

The controller's tests kill the plugin when its Nth response from the manager arrives, for every N that a call reaches, and repeat the call on another plugin. The node's tests do the same before and after each program that the plugin runs. They use loop devices,
and so run on a kernel without the NBD driver. They share the plugin's `.proto` file, so only the runs under Nomad and a kubelet check its field numbers.
