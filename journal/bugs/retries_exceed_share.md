# A client with few operations retries more than the documented 20% (open)

- **Found by:** an independent tester (a model), from reading, with [hedge_share](hedge_share.md).
- **Symptom:** With all disks full, one `put` caused 96 refused attempts.
- **Cause:** Besides 0.2 retries for each operation, the budget has 2,000 at the start and gains 100 a second.
- **Tried:** A budget of 0.2 and 5 initial retries. Four cases of `OutageTest` then failed: a single write no longer waited for a replica that was starting, nor a read for one that was
  catching up. Retrying until the timeout, which is promised too, takes about 20 passes for one operation. Any smaller allowance still exceeds 20%, and refuses more after an outage.
- **Test:** `testing/known-bugs/run retries_exceed_share`, which is expected to fail.
