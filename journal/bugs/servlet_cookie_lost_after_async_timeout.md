# The servlet filter set no cookie after an asynchronous timeout

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** A request wrote a key and ended through its timeout. The next request read the older value.
- **Cause:** A timeout passes no filter, and a listener's event has the container's own context.
- **Fix:** `CookieRequest` updates the cookies at a timeout or an error, and after each listener of the application.
- **Cost:** None measured.
- **Test:** `timeout`, `timeout_listener` and `exception_in_stream`, each a row of `testing/libraries/response-endings.txt`, which the middleware tests of all three languages run.
