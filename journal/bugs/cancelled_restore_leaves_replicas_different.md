# After a cancelled repository restore the replicas differ (fixed for feeds)

- **Found by:** a reader of the code (a model).
- **Symptom:** Only some replicas have ingested a row. A feed that was opened after the cancellation missed it when anti-entropy copied it, and a session can read it at one replica and not at the next.
- **Cause:** Ingested and repaired rows pass through no stream, and the restore counted as ended at its cancellation.
- **Fix:** A repair in a keyspace of a cancelled restore moves that restore's end to the present, so earlier cursors get `FEED_EXPIRED` at every replica.
- **Cost:** A consumer copies the keyspace again until the repairs have ended. Each such repair also delays purges and makes the next backup a full scan.
- **Still open:** Reads are not monotonic until anti-entropy has passed the shard. Refusing the keyspace would stop a cluster for good, even if the restore had ingested nothing. Marking it as missing at all replicas would look like a loss.
- **Tests:** `RepositoryRestoreTest.expiresTheCursorsFromBeforeTheRepairOfACancelledRestore` and `isExpectedToFailToKeepReadsMonotonicAfterACancelledRestore`.
