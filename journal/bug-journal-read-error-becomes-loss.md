# Read errors in the journal became a permanent loss

**Found by** the model that fixed the [same mistake for index pages](bug-index-read-error-becomes-loss.md), by reading the other readers. It was shown in the simulator, not on real processes.

**Symptom.** After a power loss, a sector of the journal was unreadable for the first second. If it had a flushed block, that block was lost. If both copies of a
header were unreadable, the store opened as rolled back. Either result was permanent, because an open makes the journal's entries obsolete.

**Cause.** Ten failed reads counted as a failed checksum.

**Fix.** The open fails as `Damaged` and changes nothing, and the journal keeps the segment. Only the controller can permit the loss: in a salvage, or once the erasure guard allows a rebuild. The store then
opens without those writes, and keeps the rest.

The superblock, the manifest and the log already fail an open with an I/O error, and an unreadable data block keeps its slot.

**Tests.** `flushed_writes_in_unreadable_sectors_are_given_up_only_with_permission`, and the simulator's
`unreadable_sector_of_the_journal_loses_its_flushed_block_only_in_a_salvage`. Both fail without the refusal.

**Cost.** A sole copy with a permanently bad sector in its last second of flushes needs `volume salvage`. Before, it served with one unreadable block.
