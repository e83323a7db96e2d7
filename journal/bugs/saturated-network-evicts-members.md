# Writes that saturated the network evicted members down to one copy

**Found by** a model that tested replication and did not write the code. Release 0.4.0 has the bug too.

**Symptom.** Four connections wrote 1 MiB at depth 16 through 100 Mbit/s, without a fault. The volume reported an outage after 6 s, and had one
member after 27 s. With one replica on 20 Mbit/s, reads failed with `EIO`.

**Cause.** A ping waits in its link behind up to 32 MiB of writes, and only its answer showed that the link was alive. After 10 s the
controller closed links that moved data at full speed. The first member to catch up then made the others look dead.
The rule for one slow write had a similar mistake: a peer with the same backlog counted as prompt.

**Fix.** A replica that completes writes while its ping is late has 20 s more before it counts as dead, as on a [saturated disk](sustained-load.md).
That ends 5 s after its last write, and [does not apply beside a prompt member](slow-member-of-two-stays.md). A peer is prompt for a rule only if it does not have the same wait.

**Tests.** `volume_stays_healthy_while_its_pings_wait_behind_writes` (simulator), which fails without either change, and
`member_that_stops_on_a_congested_link_is_still_evicted`. The script that first showed the bug passes.

**Limit.** If one link drains and stays prompt while another's ping waits for 5 s, the latter's member is evicted, [even if the former's disk has just hung](congested-member-evicted-for-hung-disk.md).

## Reads time out behind the writes: open

A read waits for the pending ping and then for its own, and each waits behind up to 32 MiB of writes. Reads took 25 to 26 s on that link of 20 Mbit/s.
With three members on 100 Mbit/s, two of four reads under load failed with `EIO` after 30 s, in both of two runs. `volume set --max-bandwidth` avoids it.
We have not tried a fix. The next thing to try is a bound on a link's bytes by its measured rate.

**Test.** `read_succeeds_while_writes_congest_every_link` (simulator) is expected to fail.
