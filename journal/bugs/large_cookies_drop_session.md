# Large cookies dropped a session, or got its requests refused

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** By reading: a browser ignores a cookie above 4,096 bytes but expires the old ones, and ten parallel cookies of 858 characters exceed a header limit of 8 KiB.
- **Cause:** The middleware set tokens of any size and count.
- **Fix:** A response first [compacts a long token](../session-cookies.md#size), and becomes a 503 if that still exceeds 4,096 bytes.
- **Cost:** A request that depends on more than 10 fresh writes waits for the frontier. Over 30 parallel responses can still exceed 8 KiB.
- **Test:** `many_writes` and `oversized_cookie`, each a row of `testing/libraries/response-endings.txt`, which the middleware tests of all three languages run.
