# Three rules without a test

A model that audited the test suites found these gaps. None hid a bug in the product.

| Rule | Test | Seen to fail |
|---|---|---|
| A journal write through io_uring has `RWF_DSYNC` | `only_a_durable_write_is_submitted_with_rwf_dsync` reads the submission entry. It does not observe the device. | Without the flag |
| A failed journal write is not trusted | `journal_sync_that_fails_once_evicts_its_replica` existed. The mutation check ran only random seeds, and now names it. | With `trust-failed-journal-write` |
| A full history hides no lossy recovery after a clean stop | `full_history_hides_no_lossy_recovery_from_a_cleanly_stopped_controller` | With a controller that ignores the failure once its history is full |

The last rule no longer depends on the history, since a recovery now fails the export itself. Its original fix, 3c1236d, cannot be reverted.
