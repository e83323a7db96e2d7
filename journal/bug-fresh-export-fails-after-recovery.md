# An export that is attached just after a lossy recovery fails

**Found by** a model that tested the fixes and did not write them.

**Symptom.** A detach and an attach without a pause gave a failed export (2 of 2 runs; 0 of 2 on release 0.4.0). A
second pair works.

**Cause.** By reading, the recovery's salvage runs later, in the takeover, and fails any export that exists then.

**Open.** No fix was attempted, and there is no test yet.
