# A `Content-Length` header committed the response with an old cookie

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** A servlet printed its body, wrote a key, and called `setHeader("Content-Length", ...)`. The next request missed that write.
- **Cause:** A length that the buffered body has reached commits the response. The filter intercepted only `setContentLength`.
- **Fix:** It also updates the cookies before `setHeader`, `addHeader`, `setIntHeader` and `addIntHeader` of that name.
- **Cost:** None.
- **Test:** the four `length_` rows of `testing/libraries/response-endings.txt`, which `SessionFilterTest` runs in Tomcat and in Undertow.
