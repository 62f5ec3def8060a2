# `setHeader` removed the servlet filter's cookies

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** A servlet replaced the `Set-Cookie` headers after its first output. The next request missed its write.
- **Cause:** The filter set its cookies again only after a change of the session or a reset.
- **Fix:** It also does so after that call.
- **Cost:** None.
- **Test:** `set_cookie`, a row of `testing/libraries/response-endings.txt`.
