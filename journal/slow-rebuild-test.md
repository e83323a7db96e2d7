# A rebuild test timed out on an overloaded host

`rebuilds_of_a_hundred_replicas_are_admitted_gradually` failed at a load average near 48 on 2 cores, with 97 of 100 replicas
healthy after 90 s. It did not show whether the other three were slow or stuck.

A copy of the test printed the time of each join, in a build with optimization level 1 on a shared 32-core VM:

| Load | Result | Longest time between joins |
|---|---|---|
| Not pinned | 100 in 2.1 s | Under 1 s |
| Two runs and 40 busy loops on 2 cores | 100 in 41 s, in both | About 1 s |
| 130 busy loops on 2 cores, and the VM's load average near 300 | 49 in 200 s, when the run was ended | 17 s |

Replicas joined steadily in every run, and the last ones of the finished runs were no slower than the first. The rebuilds run
four at a time, so their 25 rounds take as long as the test's share of the processors dictates. 97 in 90 s fits that.
No run showed a stuck rebuild, although four runs cannot exclude a rare one.

Neither the product nor the test's limit changed, so the test can still fail on a host that is this overloaded. Its failure
now prints the time since the last join, which tells the two cases apart.
