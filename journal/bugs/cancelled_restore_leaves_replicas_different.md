# After a cancelled repository restore the replicas differed

- **Found by:** a reader of the code (a model).
- **Symptom:** Only some replicas had ingested a row. A session read it at one replica and not at the next. A feed that was opened after the cancellation missed it when anti-entropy copied it.
- **Cause:** Ingested rows pass through no stream, and `imports cancel` ended the restore at once.
- **Fix (level 6):** A restore ends only with equal replicas, also if it is cancelled (`RestoreCanceller`). The command marks the hold, so that no node ingests another file. Each node sends its restored rows to its peers
  (`RestoredRowSender`), and then the hold ends. As in the restore, all begin again if a node restarts or its replicas change. The hold is active meanwhile, so no tombstone is purged. No request checks anything new.
- **Cost:** The cancellation needs every node, and room for the rows that the peers have. Each node sends all that it has ingested to both peers, through their logs. Once the hold is marked, `--resume` is refused.
- **Below level 6, and with the command line of 0.4.0,** the hold still ends at once. A repair then moves the restore's end to the present, so earlier cursors get `FEED_EXPIRED`, but reads are not monotonic until anti-entropy has passed the shard.
- **Tests:** `RepositoryRestoreTest.keepsReadsMonotonicAfterACancelledRestore`, `RestoreCancellationTest` on node processes, and a third of the simulator's `RESTORES` seeds.

| rejected on paper | why |
| --- | --- |
| refuse the keyspace after a cancellation | It stops a cluster for good, even if the restore had ingested nothing |
| mark it as missing at all replicas | That looks like a loss, and a copy from one peer drops the rows that this peer lacks |
| each node removes what it has ingested | A cancellation can race with the end of the restore, and would then delete rows of a finished one |
| end the hold, and refuse until each replica has merged with its peers | It needs a durable state that follows splits and replacements, and a check in every read. Purges would have to wait for it too |
