# The fleet on 60 VMs, with direct copies

## Question

[The second run](fleet-second-run.md) left four questions that one machine cannot answer, because they depend on separate links and on hosts that lose CPU time to their hypervisor:

1. Without a fault, do volumes spend no more time below three copies than in release 0.5.0, now that a node [reports its CPU shortage](cpu-shortage.md)?
2. Is a member with 20 ms of added delay evicted within 3 s on such hosts?
3. Is the copy phase after a rack's loss within twice a plain transfer, now that blocks go from the sources to the target? If not, where does its time go?
4. Does `cluster restart` finish under load, and do a silent rack's evictions pass the limit on slow nodes? Both were fixed after that run.

The comparison needs the same density and ten racks: 60 servers and a manager, of two cores each. The noise of these hosts changes within minutes, so for the first question both releases run on them at the same time.
