# A used join token issued another credential for the same name

**Found by.** A model that reviewed join tokens and did not write the code.

**How it showed.** A token from `cluster token --node r0` replaced the credential of `r0`, and after that node had
started, it did so again for any other host. A token for new nodes would likewise have readmitted a removed node.

**Cause.** A join may be repeated, because its reply can be lost. Nothing ended that permission before the token expired.

**Fix.** The repetition is refused once the node's serial, or its revocation, has reached the time of the recorded join.

**Test.** `join_token_does_not_admit_a_name_again_once_its_node_has_started`. The old code issued the credential.

**Cost and limits.** Two hosts that join under one name before either starts both get a credential.
