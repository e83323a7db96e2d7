# A guest's large writes delayed other volumes by seconds

A model that tested the frontends, and did not write the code, filled 64 queues with writes of 31.5 MiB past the end of the disk.
The median latency of another volume rose to 5.4 s.

**Cause.** The payload was copied before its range was checked, and each queue copied one such write in each round of the event loop.

**Fix.** The range and the export's mode are checked first. For valid writes, a turn that copies more than 2 MiB stops all queues of
its volume from taking requests for half as long as it took.

**Test.** `guest_write_past_the_end_is_not_copied`, which fails on release 0.4.0. The pause itself has no test in the suite.

**What that got wrong.** A model that tested the fix found two faults. Each has a unit test, which fails without its fix.

- The pause had no bound. After a controller had been stopped for 60 s during a copy, the disk served nothing for 30 s. It is now at most
  25 ms (`copy_pause_stays_short_after_a_pause_of_the_process`).
- A request without a copy counted as one block, so a turn walked 64 chains of 1,024 descriptors, and another volume waited 0.5 s. A descriptor
  now counts as 256 bytes, and the median was 23 ms in one run (`longest_descriptor_chain_ends_a_turn_without_a_copy`).

**Cost.** Writes above 2 MiB get at most two thirds of an event loop. A write that is refused before its copy is not in `volume stats`.
