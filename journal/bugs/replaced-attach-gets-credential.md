# A replaced attach got the credential of its successor

**Found by.** A model that tested the operator's commands and did not write the code.

**How it showed.** An attach waited for a paused controller node, and the operator forced the volume to another. The
first command then exited 0, with the new URI and a valid credential, so the client that was to be fenced could write. A
repeated request with the first idempotency key did the same.

**Cause.** A command's outcome was looked up by name, whichever export the volume had by then. The same held for a
created volume, clone or snapshot.

**Fix.** The audit event of such a request stores the id of its result. The request fails once that name has another id.

**Test.** `waiting_attach_fails_when_a_forced_one_replaces_it` failed without the fix: the command exited 0.

**Cost and limits.** Audit events gain the field `result_id`. A request that an earlier release accepted has none, and
is not checked.
