# Two returning followers got their shard's only survivor capped

- **Found by:** a trace of the main job's heal, by a model.
- **Symptom:** About 3 s after a heal, two or three survivors left the frontier for 0.35 s, and each refused thousands of writes with `ORIGIN_CAPPED`.
- **Cause:** A node that has just returned reports against its old frontier for up to a second. Its replicas did not count as passed, so they reported that they lacked the survivor's stream. Two such reports mean that the origin's uplink is slow.
- **Fix:** While a node's frontier is older than its return, it assumes that the current one follows each live origin (`Reporter.estimateLimit`).
- **Cost:** None known.
- **Test:** `ReturningFollowersTest`, which fails without the fix.
