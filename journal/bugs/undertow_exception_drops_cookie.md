# Undertow's response to an exception had no cookie

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** A servlet wrote and threw. The next request missed the write.
- **Cause:** Undertow clears all headers for its error response, and runs no filter unless there is an error page.
- **Fix:** Undertow keeps the cookies of `addCookie` apart from the headers, so the filter passes its cookies there when an exception or an asynchronous error passes it.
  Answering 500 in the filter, as the WSGI middleware does, was rejected: outer filters and error pages would no longer see the exception.
- **Cost:** Undertow 2.3.18 writes those cookies without `SameSite`. An exception of an outer filter, after this one has returned, still loses them there.
- **Test:** the rows `exception` and `dispatch_exception` of `testing/libraries/response-endings.txt`, which `SessionFilterTest` runs in Tomcat and in Undertow.
