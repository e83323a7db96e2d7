# A forced attach that could not listen acted as a detach

**Found by.** Two models that tested replication and recovery, and did not write the code.

**How it showed.** After a site's power loss, `attach --force` could not bind its address, and was repeated. The export
then served an old block without an error.

**Cause.** The manager undid every export that failed before it had a URI, and with it the record of the exports that it
had replaced. A move cleared each URI, so it could remove the other exports too.

**Fix.** Only an attach that replaced or moved nothing is undone. Any other export stays and retries its bind. When a
metadata recovery removes the head's export, the volume's record keeps its id until an operator's detach.

**Test.** `forced_attach_that_cannot_listen_is_no_detach`.

**Cost and limits.** After such a failed command the volume stays attached, and its export listens as soon as it can.
