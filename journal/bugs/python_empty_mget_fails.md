# `mget([])` failed in the Python package

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** It raised an error, where redis-py returns an empty list.
- **Cause:** The package ignored redis-py's option `EMPTY_RESPONSE`.
- **Fix:** It returns that value and sends nothing, also in a transaction.
- **Cost:** None.
- **Test:** `test_returns_empty_reply_of_redis_py`.
