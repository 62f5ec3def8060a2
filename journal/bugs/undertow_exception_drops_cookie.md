# Undertow's response to an exception had no cookie

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** A servlet wrote and threw. The next request missed the write.
- **Cause:** Undertow clears all headers for its error response, and runs no filter unless there is an error page.
- **Fix:** `UndertowCommitListener` adds the missing cookies just before Undertow sends the headers. The servlet API has no such listener, so it calls Undertow's public API by reflection.
- **Tried first:** Undertow keeps the cookies of `addCookie` apart from the headers, so the filter passed its cookies there when an exception passed it. They lost `SameSite`, and an exception of an outer filter,
  after this one had returned, still lost them (found by a model, by reading). Using `addCookie` for every response would have removed `SameSite` from all.
- **Rejected:** Answering 500 in the filter, as the WSGI middleware does. Outer filters and error pages would no longer see the exception.
- **Cost:** In Undertow, an outer filter cannot remove the cookies. A fork of Undertow without that API gets a warning in the log, and its error responses may lack them. Only 2.3.18 was tested.
- **Test:** the rows `exception`, `dispatch_exception` and `outer_exception` of `testing/libraries/response-endings.txt`, which `SessionFilterTest` runs in Tomcat and in Undertow.
