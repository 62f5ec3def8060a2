# Abandoned snapshots refused other range reads on an idle cluster

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** three clients were killed during a `getPartition` of 60 MB. Reads of another partition then got `OVERLOADED` for 17 and 32 s.
- **Cause:** each MiB sent protected a snapshot from eviction for one more timeout, without a limit.
- **Fix:** the protection ends at most 5 timeouts after the last page (`RangeSnapshots`). That covers the largest value at 1 MiB a second.
- **Cost:** while memory is short, a client that takes over 5 s for one page starts its read again.
- **Test:** `AbandonedSnapshotTest`.
