# The servlet filter's cookies missed a write in an include

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** An included servlet wrote a key. The next request read the older value.
- **Cause:** A container ignores headers during an include, and the filter recorded the token as exported.
- **Fix:** The filter sets the cookies on the container's own response, and checks that it has them.
- **Cost:** None measured. Only Tomcat was tested.
- **Test:** `include` and `include_overflow`, each a row of `testing/libraries/response-endings.txt`, which the middleware tests of all three languages run.
