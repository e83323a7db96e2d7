# A request above 1 MiB got no reply on a busy volume

Two models that tested the frontends and replication, and did not write the code, found this separately. Beside 24 connections with
deep queues of 1 MiB reads, one read of 8 MiB got neither a reply nor a timeout for 70 s.

**Cause.** Its reservation needed all of its memory at once, and small requests took each freed byte without one.

**Fix.** A volume's waiters form a queue. While it is not empty, other connections are read only below 512 KiB, so that one more
request adds nothing to their charge.

**Failed attempt.** At first a connection joined the queue while it held unread replies, so a stalled one slowed all others without
an end. An existing unit test caught that. It now joins once its own charge is gone.

**Test.** `large_request_takes_its_turn_among_small_ones`, which fails on release 0.4.0.

**Cost.** Other connections have a lower queue depth while a request waits.

**Limit.** A vhost-user-blk queue makes no reservation, so a guest's large requests can still pass an NBD reader of that volume's snapshot.
