# The Node middleware hid the end of a response

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** After 20 parallel writes and `end()`, `writableEnded` was false. A fallback handler changed the status, ended the response again, and the process exited. No release had this bug.
- **Cause:** The fix of [large cookies](large_cookies_drop_session.md) queued the response's calls while it compacted the token, and emulated only `headersSent`.
- **Fix:** The middleware no longer wraps the response. A command whose token is long waits for the compaction before it settles.
- **Cost:** A handler can wait more than once.
- **Test:** "a response has ended as soon as its handler ends it" in `middleware.test.js`.
