# Damage in the metadata

## Problem

In release 0.2.0, one flipped bit in a stopped manager's database changed a volume's size with no error, and a
zeroed page could cause a panic. redb has page checksums, but by default it verifies them only after a crash.

## Options

| Option | Misses |
|---|---|
| A checksum in each record | A record that is missing, and the panic, which occurs inside redb |
| redb's check of every page at open | etcd, backup files, and a page that is damaged while the manager runs and is then rewritten with a valid page checksum |
| `catch_unwind` around redb | Every wrong value |
| A digest of all records in the leader record | Not built: each write would need the previous value, and the panic remains |

I chose the first two together.

The checksum is the first field of the record's JSON object. A prefix outside the JSON would be simpler, but
0.2.0 would then call the leader record invalid instead of naming its format version. The key is part of the
checksum. A record without one is accepted only while the leader record has format 1 or 2, and the migration
raises that number last, so an interrupted one continues.

## The last commit

Reading redb's recovery showed a third case. After a crash, damage in the last commit looks like a torn write,
so redb opens the previous commit with no error. That commit can lack an acknowledged eviction.

My first idea was redb's two-phase commit. It makes damage in the last commit an error, but then trusts one
header bit, which has no checksum, to select between the two commits. Instead, each transaction is followed by
an empty one, so both commits have the same records. Either way a transaction takes two syncs instead of one.
I did not time that; metadata is not on the I/O path, except for evictions.

`damaged_database_gives_its_last_commit_or_an_error_that_names_the_file` zeroes each used page and flips four
bits in it, in the images of a crashed and of a stopped store. Without the empty commit it fails: one bit in the header of the
crashed store gives other records, with no error.

## etcd that refuses compaction

Newer etcd releases allow compaction only to root. A warning after each refusal would never end once the operator
enabled etcd's own compaction, since the refusals continue. So `status` reads at the first refused revision, and
warns only if that still succeeds. The test puts a refusing proxy before etcd 3.4; no newer etcd was tested.
