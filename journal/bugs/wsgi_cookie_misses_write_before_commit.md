# The WSGI cookies missed a write after `start_response`

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** A handler wrote after `start_response`, or in its generator before the first chunk. The next request read the older value.
- **Cause:** The token was exported in `start_response`, although the server sends the headers with the first bytes.
- **Fix:** The middleware holds the headers back until the first bytes.
- **Cost:** None measured.
- **Test:** `write_after_status`, a row of `testing/libraries/response-endings.txt`, which the middleware tests of all three languages run.
