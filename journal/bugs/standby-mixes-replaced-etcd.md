# A standby mixed the records of two etcd clusters

**Found by** a model that tested the managers and did not write the code.

**Symptom.** etcd was replaced while a standby was cut off from it. When that standby led later, it lacked an acknowledged volume and a cordon.

**Cause.** Only a lower revision showed a replaced etcd. Once the new one had passed the old revision, the watch applied its
later transactions to the old copy. The leader record then matched, so the claim succeeded.

**Options.** A reload after each error or gap would miss a replacement that causes neither, and needs a time limit. etcd's
cluster id was not used, since an operator can start the new etcd with the old configuration.

**Fix.** Each watch already began at the copy's own revision, and discarded that revision's events. It now compares them with
the copy. Every transaction writes a random id, so only the same history repeats them. Any other outcome reloads all records.
A loaded copy takes the revision of its last write, and not of the response, so that there is a transaction to compare.

**Test.** `follower_reloads_from_a_replaced_etcd_with_a_higher_revision`. Without the fix, the follower had one record of each etcd.

**Cost.** If another user of etcd compacts past the leader's last write, a standby reloads until the next write or its own claim.
