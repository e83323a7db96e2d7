# Open remainders

Models that tested or fixed the product found these. No fix was attempted beyond what the links describe. A case has no
expected-failure test unless it names one, because we ran out of time.

## Old data or an unreported loss

| Case | Avoid it by |
|---|---|
| A flush is lost if, within 8 ms, power fails and [a marker file](bug-unmarked-flush.md) and the data are both damaged | Two or more copies |
| A [device's lost cache](bug-device-cache-loss.md) goes unnoticed without sysfs, or on a file system other than ext4 and xfs | Mounting `/sys` |

## Outages

- With no free byte, [trims and snapshot commands are finite](bug-log-reserve-runs-out.md). `scripts/known_bugs/trims_fail_on_full_disk.py` is expected to fail.
- On [full disks](bug-trim-evicts-full-members.md), some reads wait behind blocked writes, and a trim can evict down to one copy.
