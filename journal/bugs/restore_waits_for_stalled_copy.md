# `restore --lost-shards` waited without end for a stalled copy

- **Found by:** a model.
- **Symptom:** If the survivor was cut off while two wiped replicas copied from it, the command neither finished nor failed.
- **Cause:** The wait that fixed [restore_accepts_unfilled_range](restore_accepts_unfilled_range.md) had no timeout.
- **Fix:** The command fails once no copying replica has received a row or finished for `--retry-seconds`, and at least 30 s. It names the nodes and shards.
- **Safety:** It has written no item and accepted no loss by then. The shards take writes and refuse the lost keys, as after an interruption at that step.
- **Cost:** After a longer outage the operator must run the command again.
- **Test:** `LostShardRestoreTest.failsWithoutAcceptingTheLossIfTheCopyStalls`, on node processes.
