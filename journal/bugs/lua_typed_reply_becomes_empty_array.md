# A script's typed reply became an empty array

- **Found by:** an independent tester (a model).
- **How it showed:** `{double=3.5}`, `{map=...}`, `{set=...}`, `{big_number=...}` and `{verbatim_string=...}` returned `[]`.
- **Cause:** The conversion knew only `err` and `ok`.
- **Fix:** All five are converted as in Redis 7.0, in both protocol versions.
- **Cost:** None.
- **Test:** `RedisConformanceTest`.
