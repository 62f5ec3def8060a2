# A parallel command undid `discardToken()`

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** After an accepted loss, a handler that read with `Promise.all` and discarded its token kept a cookie with the lost session.
- **Cause:** A command that was still running added its token to the cleared set. The Python package had the same code.
- **Fix:** A discard replaces the object that holds the tokens, and a command keeps the one that it began with.
- **Cost:** None.
- **Test:** `client/node/test/concurrency.test.js` and `client/python/tests/test_client.py`.
