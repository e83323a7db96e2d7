# On a small tmpfs, the staging ring left no space for witnesses

**Symptom.** With `witness_dir` on a tmpfs of 64 MiB, the default of Docker and Kubernetes, a crash of every process failed the export as after a power loss.
Only the replica's log had warned of it. A larger tmpfs that another program had filled did the same.

**Cause.** The ring allocated its 64 MiB first. A store that then found no page for its witness ran without one for as long as it was open.

**Fix.** The ring only saves time, so it yields. It leaves as much of the tmpfs free as it takes, and releases its last chunks when a witness needs a page.
A witness that still finds no space lives in anonymous memory. The check that restores deleted witnesses gives it a file as soon as it can, and until then `status` names the disk.

**Tests.** In `node_files.rs`: `staging_ring_leaves_space_for_witnesses_on_a_small_tmpfs`, `staging_ring_gives_its_space_to_witnesses_on_a_full_tmpfs` and
`status_names_a_disk_until_its_store_has_a_witness`.

**Limit.** A chunk with an unwritten entry cannot be released. A manager of 0.5.0 does not show the missing witness.
