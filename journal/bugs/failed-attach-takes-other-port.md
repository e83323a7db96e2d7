# A failed forced attach took another volume's port at the next restart

**Found by.** A model that tested the fixes of this release and did not write them.

**How it showed.** `attach --force --listen` named the port of another volume, and failed. After a controller restart,
the first volume's URI refused its client. A snapshot's export that had moved along with its volume did the same.

**Cause.** This was a regression of [the fix that keeps such an export](failed-forced-attach-acts-as-detach.md). Two
exports then had one address, and whichever started first bound it.

**Fix.** The manager refuses, before any change, an address that overlaps that of another export on the same machine. A
snapshot's export that cannot listen after a move is detached, as in 0.4.0, since it has no failure to pass on.

**Test.** `forced_attach_does_not_compete_for_the_address_of_another_export` failed without the check.

**Cost and limits.** The check ignores the exports of another controller node on that machine while that node is down.
