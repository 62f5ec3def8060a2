# Large cookies dropped a session, or got its requests refused

- **Found by:** an independent tester (a model), on node processes, as `long_token_drops_cookies` and `failed_command_leaves_unmerged_cookies`.
- **Symptom:** After an `MSET` of 300 keys in a partition, curl ignored a cookie of 4,938 bytes but expired the old ones. After 175 parallel writes and a failed `INCR`, 175 cookies got every later request refused with 431.
- **Cause:** The middleware set tokens of any size and count.
- **Fix:** A response first [compacts a long token](../session-cookies.md#size), and becomes a 503 if that still exceeds 4,096 bytes. In Node, the command waits or fails instead.
- **Cost:** A request that depends on more than 10 fresh writes waits for the frontier. Over 30 parallel responses can still exceed 8 KiB.
- **Test:** `many_writes` and `oversized_cookie`, each a row of `testing/libraries/response-endings.txt`, which the middleware tests of all three languages run.
