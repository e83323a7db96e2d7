# Encryption at rest

`grep` found a tenant's plaintext on all three of its disks. This entry records where the cipher went, and how the keys are kept.

## Where to encrypt

| Place | For | Against |
|---|---|---|
| The replica | It runs on three hosts in parallel. | Every replica node needs the key, and the work is done three times. |
| The router | It runs before the checksum, so each block is hashed once, and on the connection's own event loop. | The shard merges partial blocks, so it needs the key too. A router also exists before any manager has answered: after a restart, exports listen from a cache that must not hold the key. Its requests would need a queue of their own. |
| **The shard, at admission** | A shard admits nothing before a takeover, which needs the manager that brings the key. There is one boundary. | The router's checksum of the plaintext is wasted, and the cipher runs on the shard's thread. |

Only the last was built. Queued changes and replies hold plaintext, and the log holds ciphertext. A replayed write is already in the log, so it cannot be encrypted twice.
There are three ways into the log with data: a whole write, the remainder of a superseded one, and a merged partial block. The second is easy to miss.

A new shard is *locked* until it is configured. A mistake in the order of its commands would therefore fail requests, and never store plaintext.

**Zeros stay zeros.** A store returns a hole as zeros, and the controller cannot tell it from a written block. So the cipher leaves a block of zeros alone in both directions. That shows which blocks are zero, as
trims already do.

**The tweak** is the shard and the block's index in it. Clones share blocks, so it cannot include the volume's id.

## The library

AWS-LC was already linked for TLS, and has XTS in assembly, with vector AES where the CPU has AVX-512. Its safe Rust interface lacks that mode, so `xts.rs` makes five C calls. The RustCrypto route
(`aes` with `xts-mode`) was not timed. The test vector comes from OpenSSL, through Python's `cryptography`.

The cipher, its checksum and its buffer add about 4% to the CPU time of the main job. [cpu-time.md](cpu-time.md#encryption-at-rest) has the trials, and explains an earlier figure of 21%.

## Keys

- The rules are sans-IO and must replay, so they draw no random numbers. Each term of a leader gets a random seed that is never stored, and a volume's key is the HMAC of its id.
- The wrapping is the one that backup targets' secrets already use, with the master key in place of the CA's. Deriving the master key from an existing secret would have spared an upgrade step,
  but that secret could never be rotated.
- The wrapped key is part of the volume's record, so every store has a copy, and a recovery without any metadata backup finds it.
- **A standby without the new master key** would make every encrypted volume unavailable at the next failover. Managers therefore register the ids of their keys, and nothing is wrapped with a key that one lacks.
- **A controller keeps a key** when a later assignment lacks it. Otherwise a typing error in one manager's config would stop running databases.
- After a loss of the metadata the feature level is 5 again, and a controller of 0.5.0 could register. It would ignore the key and serve ciphertext, so it gets no encrypted volume.

## Backups

A backup could have copied the ciphertext and the wrapped key. It would then need the source cluster's master key of that day, and would not compress. Backups read through the controller instead, and
need a target with its own key. A restore gets a new volume key, which is also the way to replace one.

## Checks

A quarter of the simulator's seeds encrypt their volume, without a further random draw, so the recorded seeds keep their histories. The acknowledgement checker decrypts what the links carry with the expected key, and so also
fails for a block that travels as plaintext. An end-to-end test searches every file of a cluster for the plaintext and for each key, and finds the plaintext of an unencrypted volume as its control.
