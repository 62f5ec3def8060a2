# A large put with a time to live fails on a slow link

- **Found by** an independent tester (a model): at 2 MB/s, 2 MiB failed with `DEADLINE_PASSED`. [The deadline of such a put](suspended_client_expires_value_early.md) had caused it.
- **Cause:** the deadline assumed 10 MB/s, and applied to the last byte.
- **Fix:** a node judges it by the request's first byte. After a refusal, the client's margin follows the measured delay.
- **Test:** `ClientFrontendTest.judgesTheDeadlineOfAWriteByItsFirstByte`.
- **Cost:** none. A large put that waits behind another, or that a gateway forwards, can still be sent twice.
