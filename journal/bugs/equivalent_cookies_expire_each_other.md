# Parallel responses expired all of a browser's cookies

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** Two services signed one past with different keys. Each kept its own cookie and expired the other, and the next request missed a write.
- **Cause:** The Python and Node middleware did not set a token that the request had brought.
- **Fix:** A response that expires a cookie sets every cookie that it relies on.
- **Cost:** None.
- **Test:** `test_response_that_expires_a_cookie_sets_the_one_that_covers_it`, and its counterpart in `middleware.test.js`.
