# A slow reader was closed as stalled

**Found by** a model that tested the frontends and did not write them, by reading the TLS code. It needs no TLS. Another such model then showed it on plaintext TCP, at 50 KB/s.

**Symptom.** A client read a large reply at 80 KiB/s, while another connection of its volume waited for memory. It was closed after half of
the I/O timeout.

**Cause.** Only the bytes that the socket accepted counted as progress. A full socket accepts none until a large part of its buffer is free.

**Fix.** While the socket is full, a change of the kernel's send queue counts too.

**Test.** `slow_reader_is_not_closed_as_stalled` (real processes), which fails without the fix.

**Cost.** One `ioctl` for each turn of a connection whose socket is full. Requests above 1 MiB on the volume's other connections wait
for as long as the slow reader needs.
