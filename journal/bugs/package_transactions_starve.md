# The packages' transactions starved on a contended key

- **Found by:** an independent tester (a model), on node processes without a fault.
- **Symptom:** with round trips of 60 ms, 8 of 20 concurrent scripts of one key succeeded, and most others timed out as indeterminate. With 200 ms, 5 of 74 `EXPIRE`s of a shared hash timed out. Without `AT`, all succeeded.
- **Cause:** a transaction that overwrites is refused if its partition was written over 0.5 s after its [call's time](../repeated-calls.md). Both waited longer than that, and the package then joined the back of the queue with a new time.
  Each late script still took its turn of two transactions, which made the next ones late.
- **Fix:** the bound is 2 s for a prepared time, and the packages report an indeterminate write only after 2.5 s. A script that overwrites ends the waiting calls of the same script whose bounds have passed, so their clients take new times at once.
- **Cost:** an indeterminate write is reported up to 1.5 s later. Beyond 2 s of backlog, the calls of one script are no longer served in order. The packages of 0.4.0 keep the bound of 0.5 s.
- **Tests:** `CallTimeTest.allowsWritesFor2SecondsAfterAPreparedTime` and `refusesTheLateCallsThatWaitBehindAnOverwritingScriptWithoutRunningThem`. Both fail without the fix.
- **Still open:** with a lasting backlog of over 2 s, some calls return to the back of the queue until their timeout: 6 of 91 with 16 sessions, found by another independent tester (a model). `testing/known-bugs/run package_transactions_starve` is expected to fail.
- **Rejected on paper:** raising a waiting script's bound to the revision of the script before it. That keeps the order, but is safe only if the revisions of a partition ascend across a change of leader.
