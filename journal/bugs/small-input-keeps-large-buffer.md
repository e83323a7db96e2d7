# A few bytes kept a buffer of 32 MiB

**Found by** a model that tested the frontends and did not write them.

**Symptom.** With a budget of 128 MiB, 48 pairs of a refused 32 MiB write and a valid 4 KiB write made the controller grow by 850 MiB.
So did idle connections that had sent the start of another request behind a large write: 770 MiB for 24.

**Cause.** The read that completed a large message also received the following bytes into its buffer. They kept it allocated after the
message's charge had ended.

**Fix.** Once a message is consumed, the rest of an oversized buffer moves to one of the smallest size.

**Test.** `input_after_a_large_write_does_not_keep_its_buffer` (real processes), which grew the controller by 384 MiB
without the fix. In one run each, the two original cases now grow it by 33 and 6 MiB.

**Cost.** A copy of at most 272 KiB after each message above 1 MiB.
