# An export that no client could reach was healthy

**Found by.** Two models that tested the clients and the managers, and did not write the code.

**How it showed.** Another program took the export's port during a controller restart, or `socket_dir` was deleted. The
volume stayed `healthy`, without a reason.

**Cause.** Only a running attach read the listener's state. The directory was created once, and a listener never looked
at its path.

**Fix.** The volume is `unavailable` while its head cannot listen, and `degraded` while a snapshot cannot, with the
error as its reason. A Unix listener compares its path's inode each second, and binds again, in a new and locked
directory if necessary.

**Test.** `volume_is_unavailable_while_another_program_has_its_port` and
`export_listens_again_after_its_socket_directory_is_deleted` both failed without the fix.

**Cost and limits.** One `stat` a second for each Unix export. There is no event of its own.
