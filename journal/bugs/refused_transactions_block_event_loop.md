# Refused transactions on a wide hash block their leaders

- **Found by** an independent tester (a model): pipelined `EXPIRE` commands stopped a node for up to 23 s.
- **Cause:** a read that exceeded its limit did not count toward the cycle's, so one event repeated it for every waiting request. The limit also applied to each partition separately.
- **Fix:** too many rows are refused in constant time. All other work counts before it is done, toward one limit for the event, and the rest continues in the next.
- **Test:** `TransactionServiceTest.spreadsTheRefusalsOfLargeReadsOverManyEvents`.
- **Cost:** none.
