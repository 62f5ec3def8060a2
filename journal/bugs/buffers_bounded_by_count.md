# Further buffers were bounded only by a count

- **Found by:** an independent tester (a model), by reading. No node was seen to exit.
- **Cause:** A step of `Settler` stored at least 128 writes of any size after one check of the store. `SettledKeys` kept 4,096 keys
  of any length for each stream. A node kept up to 32 lists of 131,072 dots as a witness, and built one for each shard.
- **Fix:** Each has a share of `max_unsettled_bytes`. A witness without room keeps the parts that it has, which remain valid.
- **Cost:** With a small heap, lists end sooner in an outage, and a catch-up of long keys scans the change index sooner. Not measured.
- **Test:** `SettlerTest.endsAStepOfLargeValuesByBytes` and `recordsFewerSettledKeysIfTheyAreLong`, `ChangeWitnessTest`.
