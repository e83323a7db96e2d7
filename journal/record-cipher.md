# The cipher of TLS records

AES-GCM was 12% of the main job's profile on a Zen 3 VM. Each block passes through it six times. An earlier round had
replaced ring with AWS-LC after measuring only on a CPU with AVX-512 ([speed.md](speed.md)).

AWS-LC 0.48 uses the vector AES instructions (VAES) only together with AVX-512, and ring 0.17 has only a version for
AVX2. `experiments/cipher_costs` (`cargo run --release`) times a batch of eight records of 16 KiB, including one copy
of about 100 ns. The cells are nanoseconds for 4 KiB, with one figure for each run.

| | Zen 3, idle | Zen 5, beside other load |
|---|---|---|
| ring, seal | 1,035, 1,028, 1,097 | 909, 1,226 |
| AWS-LC, seal | 1,305, 1,306, 1,417 | 553, 714 |
| ring, open | 641, 639, 669 | 825, 1,014 |
| AWS-LC, open | 1,194, 1,195, 1,299 | 549, 669 |
| AWS-LC, seal out of place, 16 KiB records | 1,016, 1,012, 1,103 | 419, 487 |
| The same with one record for each block | 1,133, 1,125, 1,195 | 607, 1,111 |
| AWS-LC, open out of place | 1,102, 1,105, 1,117 | 474, 498 |

**Decision:** a CPU with VAES and without AVX-512 uses ring, and any other uses AWS-LC. By this table, that saves 2.5 µs of a
write with three copies on Zen 3; the daemons were not timed with this change alone. CPUs without VAES, and ARM, were not measured and keep AWS-LC.

The seal rows overstate the cost on Zen 3. There, glibc copies 4 KiB with `rep movsb`, which is slow for this program's
alignment. With `GLIBC_TUNABLES=glibc.cpu.x86_rep_movsb_threshold=1000000`, ring sealed in 750 to 777 ns instead of 1,151 to 1,470,
and AWS-LC in 1,240 to 1,309. In the daemons, whose alignments vary, that setting did not make a link's task cheaper ([channels.md](channels.md)).

Rejected:

- **Sealing out of place,** to save the copy. A batch's blocks are not contiguous, so each would need its own record,
  and the cost of a record is larger than the copy. ring has no such function.
- **Opening out of place** saves under 0.2 µs, and only with AWS-LC. ring's `open_within` already decrypts and moves in
  one pass.
- **Fewer allocations in the codec.** A frame of 32 writes allocates one vector on each side, and the record layer allocates nothing.
  In a profile of one saturated shard, no function of the codec reached 0.5% of the samples.
