# Further buffers were bounded only by a count

- **Found by:** an independent tester (a model), by reading. No node was seen to exit.
- **Cause:** A step of `Settler` stored at least 128 writes of any size after one check of the store. `SettledKeys` kept 4,096 keys
  of any length for each stream. A node kept up to 32 lists of 131,072 dots as a witness, and built one for each shard.
- **Fix:** The rows of a step count toward the limit on replication until the store has room for the next. The keys and the lists
  have a share of `max_unsettled_bytes`. A witness without room keeps the parts that it has, which remain valid.
- **Tried:** Ending a step by bytes. The table then stayed full, and each checkpoint wrote all of it before the next flush could
  start. With values of 4 MB and a heap of 192 MiB, a follower stored about 3 MB a second.
- **Cost:** With a small heap, lists end sooner in an outage, and a catch-up of long keys scans the change index sooner. Not measured.
- **Test:** `SettlerTest.countsTheRowsOfAStepTowardTheReplicationLimitUntilTheNextStep` and
  `recordsFewerSettledKeysIfTheyAreLong`, `ChangeWitnessTest`.
