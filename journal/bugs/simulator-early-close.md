# The simulator closed a connection before its last request

**Found by** seed 209676326773 on commit a6267a4, which injects no fault.

**Symptom.** A write with a 200 ms timeout failed just after a detach and an attach. It waited behind a write of the previous export,
which owed a proof that its connection was open.

**Cause.** The simulator told the shards of the close at once, while that write was still in their queue. Nothing dropped it afterwards.
The product cannot do that: a connection's task sends its requests and then its close through one mailbox.

**Fix.** A simulated shard learns of the close again after each later request of that connection. It still handles that request first, so the checkers see what it does.

**Test.** `write_that_reaches_its_shard_after_a_detach_delays_no_write_of_the_next_export` fails without the change, and the seed passes with it.

**Cost.** None in the product.
