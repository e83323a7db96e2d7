# A host that is restored with its memory

The guarantees assumed that this never happens. These results are from reading; the simulator cannot copy a process.

| Restored | Result |
|---|---|
| A replica, under a live controller | Its position is below the acknowledged one, so it is evicted. |
| A replica, at a takeover that reaches a current member, or to a point before the watermark | The higher position wins, or the replica is stale. |
| Every replica that a takeover reaches, to a point after the watermark | It seems never to have restarted, so the unreached members are evicted, and the data is old. |
| Every replica that a takeover had fenced, beside the deposed controller | That controller serves old data until it reaches a manager. |
| A controller, after any later commit | Its next commit conflicts. Until then, as in the next row. |
| A controller, in the same epoch | **Wrong data, with evidence.** |

The third and fourth rows leave no evidence: the host looks like one that was paused. They are now part of the first case without
evidence. Requiring two members for every takeover would narrow them, but a volume would no longer survive the loss of two hosts.

In the last row, the members are ahead of the controller. It took that for a regression, took over from itself, and sent its old
log again over later writes. If it had sequenced enough new writes first, it resumed, and acknowledged writes that it never sent.
A member whose sequence exceeds what the controller has sent to it now fences that controller. A successor starts from the members.
A client that was restored too still has a cache that is older than the volume.
