# A reboot of many replicas evicted the evidence of a lost write

- **Found by** reading, by a reviewer (a model).
- **How it showed:** two images lose a write, and its writer gets `DATA_LOST`. Three other nodes with 90 shards then reboot once, and the writer reads the older value.
- **Cause:** the gap table kept the latest 256 skipped ranges of the whole cluster, and a token inside a forgotten range looked like any old token.
- **Fix (level 6):** no position of a range is forgotten (`SkippedRangeBounds`). Each stream keeps its latest 32 ranges, and one hull that covers all older ones.
  Once a stream has over 16, nodes raise every context that they issue above the older ones. Messages with rows omit the unchanged ranges of a table with over 256, and requests search the ranges by position or origin.
- **Test:** `ManySkippedRangesTest`, `GapTableTest`, `GapExchangeTest`.

| option | result |
| --- | --- |
| a hull that only blocks compaction, and exact ranges at the replicas (on paper) | No replica can check a limit for the other shards, so a token that was idle in an outage would keep its old limits for good, and one more set for each outage. Moves and rebuilds would have to copy the ranges |
| one larger bound for the cluster, and refuse older tokens (on paper) | Two machines in a reboot loop would end the idle sessions of all shards |
| no bound (on paper) | The same loop would exceed the size of a message |
| **a bound for each stream, and a hull** | Chosen |

## Cost

- A session can get `DATA_LOST` for a shard with nothing lost, if it stays idle while that shard has over 16 reboots of two members at once, and over 33 in all.
- The table grows by 42 bytes for each stream of such a reboot: about 250 KB if all of 1,008 nodes lose power. Checkpoints contain it, and so does the first message with a frontier to each peer.
- One change of a table of 1,008 origins took 2 ms with 6,048 ranges, 11 ms with 30,240 and 77 ms with 193,536, which is the bound (a microbenchmark, at a load of 48 on 32 cores). It changes in each tick of a heal.
- With over 256 ranges, the first rows that a restarted node receives from a peer are dropped and sent again.
