# Names in a metadata recovery

## Problem

A volume was deleted while a replica's node was down, and its name was used again. After a restore of an earlier
backup, the name stayed with whichever volume had a record first: the deleted one. With empty metadata,
`volume create` could take the name of a volume that waited for recovery, and a backup succeeded with no volume
in it. A volume whose controller node had not reported lost its export, and the plan showed no loss.

## Which volume keeps a name

| Option | Result |
|---|---|
| Deletion markers alone | There is none if every replica was down at the deletion. |
| The volume that a controller node has | Wrong if the deleted volume's controller was cut off and the live one's is down. |
| Always none | Safe, but there is no command to rename a volume. |
| The creation time | Depends on the clocks of different managers. |
| The term and its write count at creation | Chosen. A term exceeds the previous one whatever the clock does. After a loss of the metadata, it starts from the clock. |

Older volumes have no creation order, so the first two options decide between them, and a tie gives the name to
none. A tie is stored in the renamed record. Otherwise the volume that is recovered second would have no rival,
and would take the name.

My first version let a renamed volume keep its exports if a controller node still had it. A cut-off controller of
a deleted volume is such a node, and that export can have the TCP address of its successor's. A renamed volume is
now always detached.

## Refused requests

Refusing only known names is too little, since the stores may not have reported. Refusing every creation until the
mode ends lets one missing disk block a fleet, and urges the operator to accept a loss. So creation is refused
until `metadata recover` has run, even with `--skip-losses`, and afterwards only for the skipped names.

A manager with empty metadata cannot tell a new cluster from a lost one before a node reports a volume. Waiting
4 s would delay the first volume of every new cluster, so a creation in that window succeeds. The later plan
then lists the older volume's name as a loss. A backup does wait.

## Empty metadata, and only empty nodes

That window stayed open for as long as the nodes with the volumes were down.

| Evidence of a loss | Result |
|---|---|
| The credential's serial is older than the metadata | Depends on clocks, and `pipevol up` issues credentials before a manager runs. |
| The metadata has no join of that node | `pipevol up` joins none. |
| The node's stored permissions name a disk | Chosen. Only a manager with the node's record assigns one, and release 0.3.0 already writes that file. |

Such a node says so when it registers. If the metadata has neither its record nor a volume, the new record is marked until
`metadata recover` runs. Every volume needs a replica node, so only newly joined nodes, with every earlier one down, still
get a volume of the same name. Nothing distinguishes them from a new cluster. A node of release 0.3.0 gives no evidence.
