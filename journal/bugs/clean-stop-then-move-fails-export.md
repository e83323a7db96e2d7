# A cleanly stopped export failed when it moved

**Found by.** A model that tested replication and did not write the code.

**How it showed.** A controller stopped on SIGTERM, every replica's host rebooted, and `attach --force` moved the TCP
export. Every request got `EIO`.

**Cause.** Only the old node recorded the clean stop.

**Fix.** The stop's last commit marks the writer as synced. The next takeover clears the mark before it serves.

**Test.** `cleanly_stopped_export_survives_a_power_loss_and_a_move` failed on the old code. It also checks that the mark
covers no later write.

**Cost and limits.** The stop of an idle, attached volume makes one commit. If no manager answers it, only the old node
knows of the stop, and a moved export still fails. That loses nothing. No fix was attempted, because a wrong mark would hide lost writes.
By reading, each shard could mark its stores' record copies after its last sync. The mark would name the epoch, so no write would have to
clear it. It needs a further sync in each stop, and log space that a full disk may lack. `export_that_stopped_cleanly_without_a_manager_survives_a_power_loss_and_a_move` shows the
case, and is expected to fail.
