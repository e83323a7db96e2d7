# A forced snapshot attach revoked the volume's TLS credential

**Found by** a model that tested the open leads and did not write the code, on real processes in 3 of 3 runs.

**Symptom.** A volume is attached with TLS, and an API request forces the attach of its snapshot on another node. The volume was `healthy` at the same URI, but its client's handshake failed.

**Cause.** The move gives the volume's export a new id, to which its credential is bound. The response has a credential only for the snapshot.

**Fix.** That attach is refused, and names the command that moves the volume with a new credential. Keeping the id would let a request that waits on the old node run if the volume returns.

**Test.** `snapshot_attach_does_not_move_a_volume_that_has_a_tls_credential` (manager) failed without the fix. The original script, changed to accept the refusal, still reads through the
old credential, and its control passes.

**Cost.** Such a move takes two requests.
