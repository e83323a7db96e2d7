# Eviction and takeover: where the first design changed

> **Superseded.** [Confirmation rounds](read-confirmation.md) replaced the lease, and [a later entry](eviction-decision.md) has the present timers.

Each item is a counterexample to the first design, or a simplification of it, found on paper. The
entries on the simulator and the model check record what running them found.

**Evicting on disconnect loses copies in a power failure.** When every node loses power, the links
close a few milliseconds apart. A controller that is the last to die evicts two replicas on its way
down. If the third is then destroyed, the volume needs a salvage although both others have every
flushed write. Now an eviction needs an answer from a survivor to a ping that was sent *after* the
failure. It costs one round trip.

**A reset link need not cost a rebuild.** The controller keeps each mutation until every member holds
it. A member that reconnects with everything acknowledged is sent the rest. The last member needs
this path anyway, and with it a replica can restart while every manager is down. An idle volume
waits one second for it before it evicts.

**A paused controller blames its replicas.** After SIGCONT its timers fire before it reads its
sockets. A timeout therefore only raises a suspicion, which is checked again 50 ms later.

**Waiting out the lease after the eviction is too late.** A takeover can change the set and then
crash. Its successor may reach only replicas that the first owner never needed a lease from. The wait
now comes before the commit of the set.

**An evicted replica can be ahead of every member.** It was evicted, and then the members lost power
with unflushed writes; or the metadata is from an old backup. A complete replica with a higher
position has a longer prefix of the same log, so the takeover adds it to the set as a source.
Rebuilding it from the members would have destroyed the best copy.

**Equal epochs need an owner.** A manager with old metadata hands out an epoch a second time. The
fence is now the epoch together with the owner's random id.

**No incarnation counter.** It would expose an image from before the replica's last restart. The
watermarks are committed at every takeover, eviction, join and clean stop, and every 30 s (every
second on the last copy), and expose an image by what it lacks. An old image that lacks nothing is
harmless.

**A restart must not launder a power loss.** After a power loss the position in volatile memory is
gone, so the store is unproven. If it then recorded a new position, one more process restart would
make it look like a plain crash. An unproven store records none until a controller confirms it.

**One recovery path.** When no member has every acknowledged write, the live controller runs an
ordinary takeover against itself, and then marks the blocks that it knows are lost. A separate
"regress in place" path would have reused sequence numbers within an epoch.

**A full replica could never return.** An end-to-end test failed once in four runs: one disk filled
before the others, its replica was evicted, and it then missed the trim that would have freed it. A
rebuild that applies only removals cannot run under live writes, which also reach the target. The
controller now empties such a replica if two members are a tenth smaller, and rebuilds it in full.
The first version gave that trim a sequence that a live write also had, which the simulator reported.
It has since been [replaced](recovery-limits.md#emptying-a-stale-replica).
