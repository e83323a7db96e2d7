# Deleted files passed the check before an erasure

**Found by** a model that tested the core and did not write the code.

In each case another program deleted files of a running replica. `volume verify` exited 0, and a drain or a lower replica count then erased the other copy.

| Deleted | Result | Cause | Fix |
|---|---|---|---|
| A segment that a clone shares | Flushed data read `EIO` after a restart | The scan read the open descriptor, whose link count the clone kept above zero. | Scans and syncs compare the descriptor's inode with that of its name. |
| The journal's directory | After a clean reboot the volume needed a salvage | Nothing created it again, and the check ignored the failed marker writes. | The journal creates it. If the markers still fail, the checked store stops depending on the journal. |
| Both identity files | The node refused to start | They were read only at the start. | Each health check restores them. |

**Tests.** `device_read_and_sync_fail_for_an_open_segment_that_only_another_name_links`, `journal_creates_its_deleted_directory_again`,
`checkpoint_request_leaves_no_dependence_on_a_deleted_journal_directory` and `open_disk_restores_its_deleted_identity`. Each fails without its fix. The
last tests only the new function. `disk_whose_identity_files_were_deleted_while_it_was_open_opens_again` runs a daemon, and fails without the call.

**Cost.** A `stat` by name instead of by descriptor for each sync, durable write and scan read. Two small cached reads a second for each disk. A store that has left the journal flushes more slowly until its next open.
