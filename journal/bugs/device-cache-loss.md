# A device's lost write cache destroyed flushed blocks

**Found by** a model that tested the core and did not write the code.

**Symptom.** A sole member's device hung in a flush. The node was killed, and the device was power-cycled and mounted again.
The waiting flush succeeded, and its 64 blocks read `EIO`, although the controller still had them.

**Cause.** The journal's frame had persisted, and the data had not. The witness had survived on tmpfs, so recovery took the torn
tail for damage, and the store claimed to hold every write.

**Fix.** A witness records the mount of its file system. If that has changed and the store had unsynced writes, the witness
keeps only its durable position, and the store recovers as after a reboot. The mount is identified by the inode number of the
file system's directory in sysfs. I rejected `STATX_MNT_ID_UNIQUE`, since each restart of the sandboxed unit has a new mount namespace.

**Test.** `witness_proves_no_unsynced_write_after_its_disk_was_mounted_again` fails without the comparison. A real mount needs
root, so only the original case covers the identification.

**Cost.** A crash followed by a harmless unmount and mount now counts as a power loss of that member.

## An unknown mount

**Symptom.** Without sysfs, or on another file system, the mount was unknown and the witness was trusted as before. This follows from the code, and was not run on such a device.

**Fix.** Recovery verifies every unsynced block in any case, so the mount decides only what a bad one means. Where the mount is unknown, it is now a torn tail. The store
then falls short of its witness and is unproven, so the controller sends the writes again. Counting every restart there as a power loss would have failed exports after plain crashes.

**Test.** A case of `bad_unflushed_block_is_damage_only_if_the_log_reaches_the_witness`, which opened with damage before.

**Cost.** On such a file system, real damage to an unflushed block drops the later unflushed writes too. If no member and no controller has them, the export fails.
