# A client of a deleted volume wrote into the next volume on its port

A model that tested the frontends, and did not write the code, left `qemu-io` with `reconnect-delay` on a loopback port, deleted its
volume, and attached another there. The client overwrote flushed data of the second volume. It used no export name, or a name that
both volumes had.

**Cause.** Without TLS a client presents only a name. Every export accepted the empty one, and volume names can be reused.

| Option | Result |
|---|---|
| Accept only a name with the volume's id | Not built. It breaks every `nbd-client -name db`. |
| Let the controller remember its ports | Not built. Two controller nodes can share a machine. |
| Let the manager remember the first owner of each name on each port | Chosen. |

**Fix.** `rules/export_ports.rs` keeps one record for each listening address and controller IP address. An export lists the names that
belong to another volume or snapshot, and the controller refuses them. Every export also accepts `NAME/VOLUME_ID`, which is in the
URI if the plain name is refused. A record has at most 1,024 names; later exports have only their unique ones.

**Tests.** `client_of_a_deleted_volume_does_not_reach_the_next_one_on_its_port`, which fails on release 0.4.0, and
`export_without_a_port_record_claims_its_names_when_the_manager_starts`.

**What the first fix got wrong.** A model that attacked it found four faults:

- The refused names were computed for each assignment, so a restore or a new IP address of the controller gave them back. They are now
  stored with the export (`export_keeps_refusing_a_name_after_the_port_record_is_lost`).
- Such a change reopened the export but kept its clients, which `--single-connection` then no longer displaced. Any change of an
  export now closes its clients (`client_is_closed_when_its_export_changes_under_the_same_id`).
- A backup from before the upgrade gave a serving export's name to a deleted volume. An export that has listened now keeps its names
  (`serving_export_keeps_a_name_that_older_metadata_gives_to_another`).
- `127.0.0.2` and `127.0.0.3` counted as one address (`each_loopback_address_has_its_own_default_export`).

**Cost.** A new kind of metadata record, which is never deleted. A script that reuses a port must name its export, and must use
the printed URI if it reuses a volume's name too.

The tests of the first and the third fault were later run without their fixes, and failed.

## Exports that the metadata lacks

After a restore, or with a new IP address of the controller node, the manager had no record of the ended exports.

**Fix.** A controller node stores each name that it has served, before the export listens, and reports them. The manager merges them
into the records of that node's current address. A name with two owners goes to neither.

**Tests.** `client_of_a_volume_that_the_metadata_lacks_does_not_reach_the_next_one_on_its_port` (real processes) and
`export_that_was_recorded_while_its_node_was_down_refuses_the_names_that_the_node_reports` (manager). Both failed without the fix.

**Cost.** A file write for each new name. A node stores at most 32,768.

## What remains

An export has ended before the upgrade to 0.5.0, or neither the metadata nor a running node has its names. Nothing then distinguishes its
port from an unused one, or its client's handshake from that of a new client. The only fix would refuse every plain name, which the
table above rejects. `scripts/known_bugs/forgotten_client_reaches_next_volume.py` shows the case, and is expected to fail.
