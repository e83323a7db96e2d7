# An upgrade after a power loss kept the export

**Found by** the model that fixed [the same mistake in a salvage](salvage-after-upgrade-keeps-export.md).

**Symptom.** Every replica host loses power under release 0.1.0 or 0.2.0, and the new release starts next. The export
continues, although its client's unflushed writes may be lost.

**Cause.** Those releases record neither a writer nor a clean stop, and the takeover took that for no client.

**Fix.** Their clean stop does commit each shard's last position as its watermark. So a member beyond its watermark shows an
unclean stop. The takeover then records the attached export as an unknown writer, and fails it unless a member proves its
continuity.

**Test.** `export_without_a_recorded_writer_fails_after_an_unclean_stop` failed without the fix.
`export_without_a_recorded_writer_survives_a_clean_stop` covers the other side.

**Wrong guess.** The first version also trusted the watermarks of a restored backup, which precede the stop. On real processes, that
failed the export of a clean upgrade from 0.1.0 with a move of the metadata.

**Real processes.** With each of the two releases, SIGKILL and a simulated reboot failed the export, and a clean stop and the same
reboot kept it (1 run each).

**Cost.** The export can fail needlessly if the old controller was killed, or stopped after the managers, within 30 s of a write.
That takes a reboot of every replica host after 0.2.0, and none after 0.1.0, whose witnesses have another format. A Unix socket
is not exempt, because its boot id is unknown.

## What remains

The power loss can take every write since the last commit of the watermarks, on every member. Since stores sync unprompted, those
are the first writes after that commit, typically of a volume that was idle. Each member is then at its watermark, as after a
clean stop. The old releases write nothing else at a stop, to the metadata or to a store, so no fix can tell the two apart.
The same holds for any power loss under 0.1.0 if the metadata is then restored from a backup.

The only alternative fails every attached export of every clean upgrade from 0.1.0, and of each from 0.2.0 with a reboot. We
rejected that. `export_without_a_recorded_writer_fails_if_every_write_since_the_watermarks_is_lost` shows the case, and is
expected to fail.
