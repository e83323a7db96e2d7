# The shared device flush could stop flushing after 2^31 journal commits

**Found by** a model that read the new mechanisms, and confirmed by another from the kernel's source. It was not reproduced: it takes 25 days at 1,000 commits/s,
and a mounted file system's transaction id cannot be advanced.

**Symptom.** Flushes succeed without a flush of the device's write cache, so a power loss can take flushed writes. It lasts for the next 2^31 commits, or until the node restarts.

**Cause.** The shared flush is the `fdatasync` of a file that never changed. ext4 asks `jbd2_trans_will_send_data_barrier` whether the inode's last transaction will flush the device,
and otherwise flushes it itself. That function compares 32-bit ids with `tid_geq`, so a very old transaction counts as one that has yet to commit, and it answers yes. `jbd2_complete_transaction` then
finds no such transaction, and returns. Kernels with the patch that added a `WARN_ON_ONCE` for this case answer no, and are safe.

The same patch fixes a second case. With an external journal, the commit of a running transaction flushes the data device only if it wrote data there. A shared flush in the first seconds after the
file's creation waited for such a commit.

**Fix.** The first flush, and one in each hour, changes the file's size and commits that before it flushes. The cost is one journal commit an hour.
`proxy_changes_its_size_at_the_first_flush_and_once_in_each_interval` shows only that the size changes. That this gives the inode a new transaction is from our knowledge of ext4, whose `fdatasync` must persist a size.

## What remains

Where a disk shares no flush, its files sync themselves. One that is only overwritten, and stays open for 2^31 commits, has the same exposure on those kernels, as in any database with preallocated files.
