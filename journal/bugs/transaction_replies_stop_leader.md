# Transactions that read a large value stop their leader

- **Found by** an independent tester (a model): pipelined reads of a value of 4 MiB ended in `OutOfMemoryError`.
- **Cause:** a connection never refused the reply to a transaction, and one event encoded the replies of a whole cycle.
- **Fix:** a leader holds at most 9 MiB of results, plus one, in open rounds, and other large results wait. A connection without memory replaces a large result by `OVERLOADED`, or by `WRITE_ABORTED` if the transaction writes.
- **Test:** `TransactionServiceTest.answersFewLargeReadsInOneRound`, and `ClientFrontendTest.replacesTheLargeResultOfATransactionWhileTheMemoryIsExhausted`.
- **Cost:** a node returns about 9 MiB of results above 1 KiB in each round trip.
