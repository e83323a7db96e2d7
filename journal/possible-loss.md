# Writes that may be lost with their controller

## Problem

The controller [keeps unflushed writes](retained-writes.md), and restores them after the members lose power. If it restarted
first, even on SIGTERM, they were gone. QEMU reconnects and repeats only unanswered requests, so its next flush succeeded.
A new controller cannot know whether a write was lost, only that no member proves the contrary.

## Decisions

**The membership names the export that writes.** A shard admits its writes only after that commit, and `attach` waits for it.
Failing whichever export exists at the takeover needs no commit, but also fails an export that was attached during the outage.
The manager's stored URI is no substitute: a socket listens before its takeover, and a client can connect before the report.

**A possible loss is committed before the reconciliation.** My first plan decided in the takeover's last commit. But the
reconciliation confirms the members before that, so after a crash in between they look uninterrupted. A controller that
restores its own writes has the same gap, until the members hold them again. One flag, `may_lack_writes`, covers both. A test
kills the controller at every 200 µs of a restoration.

**A clean stop is recorded on the controller's disk,** as the epoch whose writes are synced. A commit would fail in a site's
shutdown that stops the managers first. An export belongs to one node, so no other node needs the record. It never has to be
cleared, because the next takeover serves another epoch, and losing it only fails an export needlessly.

**A client of a Unix socket ends with its host.** The writer carries the boot id, so an ordinary power failure of a site with local
guests needs no operator. `--single-connection` indicates a proxy, and so a client that may be elsewhere.

**Only a detach clears the state.** Automation repeats `attach`, which had replaced the export under a running client.

**A forced attach is no detach.** It was refused once the export had failed, but before the takeover it created a new export, which
was not the writer and so never failed. A client that follows a failover would have missed the loss. An export now records the first
one that it replaced, and fails in its place. A failover whose members kept running is unaffected.

**A salvage fails the export too.** It was exempt because the operator accepts the loss. But a running file system has not, and
writes on top of a disk that went back in time. The failure is committed before the reconciliation, for the reason above. It ignores a
clean stop, since flushed writes are lost as well. The runbook detaches first, so its steps are unchanged.

## Costs and limits

An attach takes one more commit, and so does a takeover after a reboot. An idle remote client loses its export in a power
failure although it had nothing unflushed; avoiding that needs a commit before the first write after each idle period.

## Second reading of the adapted tests

A model that wrote none of them read the tests that expect a failed export after a salvage or a lossy recovery (f8c2342 to 2b75dcb).
Each still checks the same data afterwards. `replica_of_an_abandoned_history_rejoins_with_identical_data` accepted any error,
a timeout included, and now requires `EIO` and the reason.

No test combined a lossy recovery with a clean stop. The record of that stop exempted the export, although the recovery had given up
the member that synced, so the client read old data without an error. The exemption now needs the stop's epoch in the volume's
history, which such a recovery clears.

## A full history

A clean stop counts only while the history still has its epoch. A full history had counted too, so 32 takeovers that never served could hide a lossy recovery.
The export now fails after that many in any case. This was found by reading. Its test came later: see [missing-tests.md](missing-tests.md).
