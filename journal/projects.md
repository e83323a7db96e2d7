# Projects, tokens and quotas

## Problem

Two shared tokens allowed everything or read everything, and 36 TiB could be provisioned on 22 GiB. A tenant's token must see nothing of another project, in lists, events, metrics, errors or the source of a clone.

## Ownership

| Option | Why not |
|---|---|
| One namespace, and a `project` field in each record | `volume create db` tells a tenant that somebody else has a `db`, and the first tenant takes every good name. Each lookup in the rules needs a check, and a forgotten one is a leak. Events, metrics, jobs and the backup format each need the field. |
| **The project is a prefix of the name** | Chosen. The server prefixes every name of a token's request before the rules see it, so the request cannot name anything else. No rule and no stored format changes, and a recovery from the replicas returns the owner with the name. |

The price is that a volume cannot move to another project, except as a clone.

The administrator's short names took three attempts. `volume create db --project acme`, followed by `volume attach db`, should work.

1. A short name falls back to the only project that has it. Then a repeated `volume delete db` deletes a tenant's `db`, and a tenant can attract an administrator's writes by choosing a name.
2. The fallback only for requests that destroy nothing. An attach of the wrong volume is as bad.
3. **Only a volume that an administrator has created with `--project` has a short name,** and two matches are an error.

`default:other:db` would have lost its first prefix, and become another project's name. The server refuses two prefixes.

A route is closed to tokens unless `server/scope.rs` lists it. The test has its own list, and fails for an operation of the OpenAPI document that it lacks. It adds an unknown parameter to each request, so that an allowed one fails without an effect.

An administrator's audit event can name two projects, as for a clone, so a project sees only the audit events of its own tokens.

## Revocation

A token is valid only while it has a record, which covers lost metadata but not a restored backup. Invalidating every token at a restore would lock out all tenants. So the nodes keep the revocations, in the list that they already keep for removed nodes. It has one entry for each
revoked name, and is never pruned.

My first rule refused tokens only while some volume was in recovery mode. The test restored a backup without volumes, and the revoked token worked. The rule is now a quorum without conditions: a revocation completes when most nodes have applied it, and a leader accepts tokens once most have reported.

## Quotas

The usage is counted from the records at each request, by a scan of the project's range of names. A counter would need an update in every rule that adds a volume, including the recovery. A project without a quota skips the scan.

A snapshot group checked each member before it added any, and so could have passed the limit by 31. It now asks for all at once.

## Join tokens

A join token admitted any number of nodes until it expired, and it is typed into many shells. It now admits one, unless `--max-nodes` says otherwise.

Counting needs state. A new kind of record would need feature level 6, which a new cluster does not have before its first nodes join. The audit events already record each creation and each join, atomically, and are indexed by
request id. So the token has a random id, and its uses are the events under that id. The log forgets its oldest event first, which is the creation, so a token ends before any of its uses is forgotten.

## The audit's retention

All projects first shared the 10,000 audit events. One tenant could then displace the others' events, and with them their idempotency keys and every join token.

| Option | Why not |
|---|---|
| Remove an event of the project that has the most | With 1,000 projects each keeps ten events, so a busy tenant's concurrent requests lose their idempotency keys. |
| A limit for each project, and no other | The events of deleted projects stay for ever. |
| **1,000 for each project, and 30,000 for all projects, oldest first** | Chosen. It takes more than 30 projects to displace an event. Administrators and join tokens have their own 10,000. |

## What remains

A project's `encrypt` setting is only in the metadata. After a loss of that, new volumes of the default project are unencrypted until it is set again. The manual says so where it describes the recovery.
