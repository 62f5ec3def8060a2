# The WSGI middleware set no cookie after an exception

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** A handler wrote a key and raised an exception. The browser's next request, at another site, read the older value.
- **Cause:** The server's own error response does not pass the middleware.
- **Fix:** If the session has changed and nothing has been sent, the middleware logs the exception and answers 500 with the cookies.
- **Cost:** Middleware outside it does not see such an exception.
- **Test:** `exception`, a row of `testing/libraries/response-endings.txt`, which the middleware tests of all three languages run.
