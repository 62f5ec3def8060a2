# A restart or a new keyspace stopped an import's fields during an outage of two groups

- **Found by:** an independent tester (a model).
- **Symptom:** Two sites failed 8 s after an import's first part. After a restart of the other nodes, or if the second part had another keyspace too, writable
  shards refused 64 of its 100 fields until the heal.
- **Cause:** The time since which a node knew the hold was only in memory, and was one for all keyspaces. Both events set it to the present, so the failed
  replicas seemed to have missed the import.
- **Fix:** `HoldPropagation` keeps a position for each extension of a hold, and logs it once the frontier has passed it for the node's own stream.
  A shard can now accept one keyspace's fields and refuse another's. `BulkLoader` took each accepted probe of such a shard for progress, and so retried
  without end; a shard's recovery now counts once until more items are saved (`RetryTimeoutTest`).
- **Cost:** A new log record at feature level 3; at level 2 a restart still has this effect. So it has at a node that lost its disk or was down. The fields of a
  keyspace that the import adds after the failure still wait, because the failed replicas may have a `DEL` there. Speed was not measured.
- **Test:** `PartitionTombstoneTest.admitsAFieldAfterARestartDuringAnOutageOfTwoGroups` and `admitsAFieldOnlyIfTheHoldHadItsKeyspaceBeforeAnOutageOfTwoGroups`.
