# Open remainders

Models that tested or fixed the product found these. No fix was attempted beyond what the links describe. A case has no
expected-failure test unless it names one, because we ran out of time.

## Old data or an unreported loss

| Case | Avoid it by |
|---|---|

## Outages

- With no free byte, [trims and snapshot commands are finite](bug-log-reserve-runs-out.md). `scripts/known_bugs/trims_fail_on_full_disk.py` is expected to fail.
- On [full disks](bug-trim-evicts-full-members.md), some reads wait behind blocked writes, and a trim can evict down to one copy.
