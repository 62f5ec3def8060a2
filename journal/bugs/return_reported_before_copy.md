# Removed nodes reported their writes as returned before the new members had copied the shard

- **Found by:** an independent tester (a model), on node processes. No release had it.
- **Symptom:** Two replicas of an idle shard were replaced by force, and started before their replacements. Both logged `lost_writes_returned`, and the loss was accepted.
  The replacements' copy then found a bad block at the survivor. After a second `accept-loss`, 15 of 200 acknowledged keys were absent.
- **Cause:** The event waited only for members that reported a copy in progress. One that had not started, or had no copy slot yet, reported nothing.
- **Fix:** It waits until the shard has its keyspace's number of members, and each reports a replica that is not copying (`CopyCompletion`).
- **Cost:** The event does not come while a member is down. The rows are written regardless.
- **Test:** `CopyCompletionTest`.
