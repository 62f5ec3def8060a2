# `pcall` gave a script an error table

- **Found by:** an independent tester (a model).
- **How it showed:** `pcall(redis.call, ...)` returned a table where Redis returns the error's text.
- **Cause:** The sandbox passed on the table that `redis.call` raises.
- **Fix:** `pcall` returns the field `err` of such a table.
- **Cost:** None.
- **Test:** `RedisConformanceTest`.
