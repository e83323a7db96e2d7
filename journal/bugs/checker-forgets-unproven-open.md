# The revocation checker forgot an unproven open

**Found by** the simulator, with seed 995730599446 on commit 2ec9230.

**Symptom.** The seed ended with "reports a possible loss despite a proven member". Both members had lost power together with the
controller, and each opened as unproven, so the revocation was right.

**Cause.** The checker counts a store as proven only if every open in the epoch was. While the takeover's last commit waited for a manager, one disk
was replaced by an image. The checker then dropped that disk's records, also the unproven one. The image opened at the
position that the reconciliation had confirmed, and counted as a proof.

**Fix.** A replaced disk loses its proofs, and keeps its unproven opens. The product is unchanged.

**Test.** `replaced_disk_excuses_a_possible_loss_only_if_an_earlier_open_was_unproven` fails without the fix, and also requires the violation if every open was proven.
