# The fleet on 60 VMs, with release 0.6.0's repair

## Question

[The first run](fleet-repair.md) found that repairs mostly waited, and that a half-broken server was neither found nor replaced. The rules that answer this
([repair-budget.md](repair-budget.md), [slow-nodes.md](slow-nodes.md), [repair-owner.md](repair-owner.md)) have run only on one machine, where all nodes share a disk and a loopback device.

1. Is the copy phase after a rack's loss within twice a plain transfer of the same bytes between the same VMs? If not, where does its time go?
2. Does the manager mark the right disk, node or controller under capped IOPS, delay, loss and a partition, and nothing on an undisturbed fleet whose hosts steal CPU time?
3. Is a volume that has also lost its controller repaired without an operator?
4. What do `cluster restart` and a power loss cost under load?

The first needs the density and the ten racks of the first run, so that the two can be compared: 60 servers and a manager. A rehearsal on 6 VMs comes first.

The rehearsal showed the copies collapse on 5 servers. Which size and pacing of the transfers ends that? Ten servers that lose one have the rebuilds per server of a rack's loss, so they answer this.
