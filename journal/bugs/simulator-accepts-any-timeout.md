# The simulator accepted any timeout

**Found by** a model that read the checkers and did not write them.

**Symptom.** In seven of eight seeds, every `TimedOut` passed. `NoSpace` passed once any disk had ever been full. A controller that
dropped a request, or stayed full after space was freed, could fail only the other seeds.

**Fix.** The fault injector tells the checkers when its last fault ends. A timeout 3 s after that, and after the last commit, needs a
lasting cause: too few members with every flushed write, a deposed controller, blocks without an intact copy, or replaced metadata.
`NoSpace` needs a disk that was full at most 10 s before the request.

**Wrong guesses.** The first rule lacked the last two causes, and failed 11 of 6,000 seeds. In nine, recovery mode refused a commit until
the operator acted. One was a partial write to a block that was damaged on every member. In one, the checker did not know that a clone
inherits `--min-replicas`. None was a product bug. 30,000 further seeds had no such violation.

**Test.** `ended_fault_excuses_a_timeout_only_until_the_volume_has_settled` and `full_disk_excuses_no_space_only_until_its_space_is_free_again`.

**Second reading.** A model that did not write the rule narrowed two causes. Any commit had restarted the 3 s, and a busy volume with one member commits
every second; now only a new epoch or healthy set does. Replaced metadata counts only until 3 s after recovery mode. It also added one: in seed 398282724251, which had
no fault, a write waited 200 ms behind others, on disks of 1 ms with room for one unsynced block. A timeout under 1 s passes if another request succeeded in its last 50 ms.
In seed 616373992264, a reply that a network fault had delayed was still in transit 3 s after that fault. Such a message now extends its fault.

**Third reading.** Two causes were still too wide, and a model that wrote neither narrowed them.

| Cause | It also excused | It now needs | Test, which fails with the old rule |
|---|---|---|---|
| 13 s after a member's power loss | A slow eviction, and a link that a reset had already closed | An unanswered open (5 s) or ping (10 s) at the power loss, no redial more than 3 s ago, and no member without a fault | `power_loss_excuses_a_timeout_only_while_the_volume_needs_a_silent_member` |
| Under 1 s, while other requests succeed | A dropped request in a busy volume | A reply, in its last 50 ms, to a request that started no later | `requests_that_have_overtaken_another_do_not_excuse_its_timeout` |

30,000 fresh seeds from 387033501696 had no violation. One needed the first cause, and none the second. The nine seeds that had led to these causes still need them, and pass. At fa2e594, 25,462 more from 70148633670 had no violation.

**Limits.** Unreadable blocks excuse timeouts for the rest of a run. A scripted scenario announces no end of its
faults, so it must forbid errors itself.

**Cost.** None in the product.
