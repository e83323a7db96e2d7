# A panic in a disk's task left the disk healthy

**Found by** a model that read the code. No such panic has been observed.

**Symptom.** If the journal's or the io_uring's task panicked, every later request of the disk would fail, while its probe,
which uses neither, kept it `healthy`.

**Cause.** Nothing watched those tasks.

**Fix.** The health check of each second fails once either task's mailbox has closed. The disk is then `failed`, with the advice
to restart the node, and its replicas are replaced. `/health/live` stays 200, because the node's other disks still serve.

**Test.** `check_fails_once_the_tasks_of_the_disk_have_ended` fails without the check. It stops the tasks, since I know no input
that makes them panic, so the case was not run on real processes.

**Cost.** None known.
