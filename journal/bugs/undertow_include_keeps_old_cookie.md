# In Undertow, an include committed the response with an old cookie

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** An included servlet wrote and printed 100 KB. The next request missed the write.
- **Cause:** Undertow ignores headers during an include. The filter noticed that, but let the output commit the response. The 503 for an oversized cookie was ignored too.
- **Fix:** While the container ignores an update, the filter defers all output, and sends it after the next update that succeeds.
- **Cost:** In Undertow, the output of an include after a change of the session stays in memory, unflushed, until the include returns.
- **Test:** the rows `include_overflow` and `oversized_include` of `testing/libraries/response-endings.txt`, which `SessionFilterTest` runs in Tomcat and in Undertow.
