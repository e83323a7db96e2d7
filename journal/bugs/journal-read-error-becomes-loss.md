# Read errors in the journal became a permanent loss

**Found by** the model that fixed the [same mistake for index pages](index-read-error-becomes-loss.md), by reading the other readers. It was shown in the simulator, not on real processes.

**Symptom.** After a power loss, a sector of the journal was unreadable for the first second. If it had a flushed block, that block was lost. If both copies of a
header were unreadable, the store opened as rolled back. Either result was permanent, because an open makes the journal's entries obsolete.

**Cause.** Ten failed reads counted as a failed checksum.

**Fix.** The open fails as `Damaged` and changes nothing, and the journal keeps the segment. Only the controller can permit the loss: in a salvage, or once the erasure guard allows a rebuild. The store then
opens without those writes, and keeps the rest.

The superblock, the manifest and the log already fail an open with an I/O error, and an unreadable data block keeps its slot.

**Tests.** `flushed_writes_in_unreadable_sectors_are_given_up_only_with_permission`, and the simulator's
`unreadable_sector_of_the_journal_loses_its_flushed_block_only_in_a_salvage`. Both fail without the refusal.

**Cost.** A sole copy with a permanently bad sector in its last second of flushes needs `volume salvage`. Before, it served with one unreadable block.
Two members with such a sector each need one too, even if together they have every block.

## Two gaps in the first fix

A model that tested it, and did not write it, showed both on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Unreadable headers still lost 8 flushed blocks if the log had their record. | The refusal needed a decoded entry. | A bad block without an entry counts as unread while any segment is. | `flushed_block_behind_unreadable_headers_is_kept_although_the_log_has_its_record` |
| After the errors and the node's restart, the volume stayed unavailable. | A takeover never opened a damaged store again. | It does every 10 s while it cannot select members. | `takeover_serves_once_the_damaged_store_of_its_only_member_opens_again` |
