# Stalled log stamp refuses shards (open)

- **Found by:** an independent tester (a model), on node processes.
- **Trigger:** one disk is full, and the other nodes restart together.
- **Symptom:** that site's session and its readers are refused unchanged keys.
- **Cause:** A regression of [stamps](w2_old_disk_merged_token.md#stamps). By reading, `ContextStamper.stampPast` puts the logged time origin on the heard frontier.
- **Status:** No fix is finished. Proposal: Stamp it with the heard time origin and gaps.
- **Test:** `testing/known-bugs/run stalled_log_stamp_refuses_shards`, which is expected to fail.
