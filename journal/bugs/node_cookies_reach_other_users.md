# The Node middleware sent users' tokens to other users

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** A handler passed a module-level array as `Set-Cookie`. The 60th user received the cookies of all 60.
- **Cause:** `appendHeader` of Node.js pushes onto the array that the application has passed.
- **Fix:** The middleware sets a new array. The WSGI middleware and the servlet filter already copied.
- **Cost:** None.
- **Test:** `shared_headers`, a row of `testing/libraries/response-endings.txt`.
