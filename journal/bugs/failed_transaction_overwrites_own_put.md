# A failed transaction overwrites its session's later put

- **Found by** an independent tester (a model): the kernel delivered the request after a partition had healed.
- **Cause:** an attempt of any age was evaluated.
- **Fix:** from feature level 6, each attempt has a deadline, after which the leader refuses it. The client reports an indeterminate failure only after that deadline, and raises the session's version floor to it.
- **Test:** `LateAttemptTest.refusesATransactionAfterItsDeadline`, and `AttemptDeadlineTest.reportsAnIndeterminateTransactionOnlyAfterItsDeadline`.
- **Cost:** an indeterminate failure is reported about 2 s after its attempt, and within the timeout. A request has up to 30 more bytes. Clients of 0.4.0 send no deadline, and stay exposed.
