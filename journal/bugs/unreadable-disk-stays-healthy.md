# A disk that could not read stayed healthy

**Found by** a model that tested the documented caveats and did not write the code.

**Symptom.** A device failed every read of volume data, and accepted writes. It stayed `healthy`, so a drain moved a volume's only copy there.

**Cause.** The probe only wrote.

**Fix.** The probe reads its block back from the device. That alone would miss this device, which returned everything but volume
data. So it also reads random allocated blocks of the segments, and fails if eight different ones fail before eight succeed.
Counting the stores' errors instead would let one bad sector condemn a disk. In the original case the disk is now `failed`,
and the drain is refused.

**Test.** `probe_fails_on_an_empty_disk_that_writes_but_cannot_read` and
`probe_fails_if_its_own_file_is_readable_but_volume_data_is_not` fail without the reads. `probe_passes_despite_a_bad_sector` is their control.

**Cost.** Each probe, normally one a minute, lists the disk's stores and reads nine blocks.
