# A forced attach that could not listen acted as a detach

**Found by.** Two models that tested replication and recovery, and did not write the code.

**How it showed.** After a site's power loss, `attach --force` could not bind its address, and was repeated. The export
then served an old block without an error.

**Cause.** The manager undid every export that failed before it had a URI, and with it the record of the exports that it
had replaced.

**Fix.** An export of the head that has replaced another, or has moved, stays and retries its bind. When a metadata
recovery removes the head's export, the volume's record keeps its id until an operator's detach. The first version [let
that export take another volume's port](failed-attach-takes-other-port.md).

**Test.** `forced_attach_that_cannot_listen_is_no_detach` failed with the fix reverted. So did
`recovery_that_removes_the_export_is_no_detach`.

**Cost and limits.** After such a failed command the volume stays attached, and its export listens as soon as it can.
