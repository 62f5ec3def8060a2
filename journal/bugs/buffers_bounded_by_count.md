# Further buffers were bounded only by a count

- **Found by:** an independent tester (a model), by reading.
- **How it showed:** At a heap of 192 MiB, three writers of 4 MiB values ended a node with `OutOfMemoryError`. It had 76 MiB of
  unsettled writes, and 32 MiB of rows that awaited a flush. The other buffers were not seen to stop a node.
- **Cause:** A step of `Settler` stored at least 128 writes of any size after one check of the store. `SettledKeys` kept 4,096 keys
  of any length for each stream. A node kept up to 32 lists of 131,072 dots as a witness, and built one for each shard.
- **Fix:** The heap of a full store counts toward the limit on replication, which is 2.5 times `max_unsettled_bytes` instead of 3.
  The parallel collector had grown its survivor spaces until only 128 of the 192 MiB could hold live data; `bin/node.options`
  now limits them, which leaves 168 MiB. The keys and the lists have a share of `max_unsettled_bytes`. A witness without room
  keeps the parts that it has, which remain valid.
- **Open:** The unsettled entries that a catch-up carries are not charged: neither those that have settled at its source since
  it began, nor those that await its end at the receiver. Each catch-up holds at most its source's table.
- **Tried:** Ending a step by bytes. The table then stayed full, and each checkpoint wrote all of it before the next flush could
  start. With values of 4 MB and a heap of 192 MiB, a follower stored about 3 MB a second.
- **Cost:** An overloaded follower refuses appends sooner, and the collector may promote more objects.
  With a small heap, lists end sooner in an outage, and a catch-up of long keys scans the change index sooner. Not measured.
- **Test:** `SettlerTest.countsTheHeapOfAFullStoreTowardTheReplicationLimit` and
  `recordsFewerSettledKeysIfTheyAreLong`, `ChangeListHolderTest`.
