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

**Limit.** The manager does not know of exports that ended before the upgrade, or that a restored backup lacks. A controller that
gets another IP address knows only the names of its current exports.
