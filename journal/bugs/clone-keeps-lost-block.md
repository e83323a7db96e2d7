# A clone of a degraded volume kept a lost block

**Found by** a model that tested the core and did not write the code.

**Symptom.** A volume was cloned while one of its two replicas was down, and the other had an undetected bad block. The
returning replica restored that block in the source. The clone was `healthy`, and read `EIO` there.

**Cause.** The absent disk gets an empty store for the clone, whose rebuild reads only the clone's members.

**Fix.** While the source has a stale replica, the controller reads the members before a clone, and refuses it if they lack
a block. The message names the remedy. A clone during which a member is evicted starts again with that check, and the check
ends early if the replica joins. Cloning the returning replica's own snapshot was not tried: the snapshot may be deleted
by then, or newer than that replica.

**Test.** `clone_is_refused_until_a_stale_replica_has_restored_a_bad_block` fails without the check, for a member that is
evicted before the clone or during it.

**Cost.** Such a clone takes a full read of the members, for which later snapshot commands wait, and during which the
clone is `unavailable`. A lost block outside the
snapshot refuses it too. The membership gains an optional field.

**Limit.** The clone starts with as few copies as its source had, so damage after the check can still lose a block.
