# The manual, tried by a newcomer

## Problem

The manual had been rewritten for its readers, but only by those who knew the code. So a model that had read only README.md, CHANGELOG.md and the guides followed them as an operator.
It opened the source only after the restore, and tried encryption from its page alone.

## Method

The test used commit 1cce93b4 from a fresh clone, and 5c6a7404 for encryption, on a busy 32-core VM. Each of four hosts was a mount, network and UTS namespace with an overlay of the root file system, its own `/dev/shm`, and two disks on tmpfs.
The package was installed in each with `apt install`.

The machine has no systemd. Each unit's `ExecStart` ran as the user `pipevol`, without the unit's sandbox and capability, and `/run/pipevol` was created by hand. So `systemctl` and the sandbox were not tested.
The cluster of 0.5.0 had that release's executable in place of the packaged one, not its package.

## Results

| Step | Result |
|---|---|
| README: `scripts/run up`, its fio command, and "Use" | Ran as written. |
| Package, and the deployment on four hosts | Ran as written, except that `/var/lib/pipevol` was a mount point; see below. |
| QEMU 7.2 as another user, over NBD and vhost-user-blk | Ran as written. Both guests read back their writes across `cluster restart` and a SIGKILL of the controller. |
| Upgrade from 0.5.0 | Ran as written. A verifying fio had no error while the manager and the replicas restarted, and a guest had none through all steps. |
| Backup to MinIO, loss of the cluster, restore into a new one | The checksum matched, also for an increment. A tenant's backup needed its project first. |
| Projects, quotas, a tenant's config and a revocation | Ran as written. |
| The fleet page in Chromium over TLS | Worked by name and by address once the CA was imported, also with a project's token. |
| Encryption: a first key in the upgraded cluster, a rotation, a wrong key, a restore without the master key | Ran as written, and the replica that was searched held no plaintext. A mistyped key stopped the manager; see below. |
| Runbook: lost metadata, and a disk's replacement | Ran as written. An encrypted volume that was newer than the metadata backup returned intact. |

Not tried: libvirt, live migration, several managers, `volume map`, the CSI driver, schedules and Prometheus.

## Defects

| Symptom | Cause | Fix |
|---|---|---|
| `node restart` stopped the only manager, although the runbook says that a bad config leaves the old process running. | The master key was too short. `--check` only parsed a manager's config, and its values were validated at the start. | `--check` validates them too, and a replica node's `[node]` table. Errors that need the disks, the ports or the metadata store still appear only at the start. |
| `cluster restart` on 0.5.0 said that `/v1/stop-check` is not in the API, and advised a `--from` that would fail in the same way. | It did not look at the nodes' versions. | It does so first, and names the steps to take. A first attempt checked the feature level, and failed three tests, because a new cluster also has level 5 for its first second. |
| A new cluster's page said "not growing" while its disks were being written. | The API reports a growth of 0 until it has an estimate. | The page says "no growth seen". |
| `cluster init` failed with "Permission denied". | The package leaves the owner of an existing `/var/lib/pipevol` alone. | The guide gives the command. |

The first two have end-to-end tests, which failed before the fixes.

## What was hard to read

- Neither the README nor the deployment guide said what a controller, a replica node or a manager is. The README's guarantees used "healthy set" and "admission" without a definition.
- "Stalls until a manager returns, or that replica does without a reboot or a failed sync" took three readings.
- "Import that CA into the browser" had no command. The file that it named also holds a private key, and the page did not say that the browser then trusts the CA for every site.
- The restore after a disaster was one sentence, and the backup page showed neither a MinIO endpoint nor the credentials file's format.
- The vhost-user-blk example fails after the NBD example, because the volume is still attached. QEMU's errors during a reconnection look fatal, but are not.
- The changelog had two rows with different advice for the same case.

These are fixed. The pages on security, monitoring, benchmarking and verification were rewritten, and the known issues got a list of terms.
The runbook's tables for unavailable volumes and for recovery mode were too terse as well, although the messages that this test met each named the next command.
They were rewritten afterwards, and no newcomer has tried the new text.
