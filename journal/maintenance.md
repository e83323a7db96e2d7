# Maintenance periods

## Problem

A server's reboot takes longer than the grace period of 60 s. Its 45 replicas, about 12 TB, then start to be copied elsewhere,
although the server needs only the writes that it missed.

## Options

| Option | Result |
|---|---|
| A longer grace period for every node | Not built. It delays the repair after each real failure by as much. `replacement_grace_ms` allows it. |
| A cordon that also suspends replacements | Not built. A forgotten cordon would leave volumes degraded without limit. |
| A period with an end time in the node's record | Chosen. It survives a change of leader, at the cost of trusting the managers' clocks. |

A volume with one copy gets no grace period at all during a maintenance, because the operator has said that the absence is long.
So every volume with two replicas is copied.

The command warns of a last copy, and does not refuse it. A refusal for one volume would withhold the protection from all the
others, and would not prevent the reboot.

The period does not end when the node returns, because a firmware update can reboot a host several times. The node is shown as
`cordoned`, since clients of release 0.3.0 cannot decode a new state.

An unannounced reboot still starts replacements after 60 s. They are cancelled when the node has caught up.
