# SESSION IMPORT exhausted the heap

- **Found by:** an independent tester (a model).
- **Symptom:** A user with only a read right imported a token that expands to 7.5 MiB on each of 179 connections, and the
  node exited. 20 such idle connections made other users' large commands fail.
- **Cause:** The first import of a connection was never checked, and nothing ends an idle session.
- **Fix:** The merged session is measured before it replaces the old one. Beyond 4 KiB each, the sessions of all connections
  may hold a quarter of the client buffers. `SESSION RUN` reserves its token's memory like any other. Both now decode inside
  an `Execution`, so an exception fails the command, where it used to block the connection.
- **Cost:** A token that is larger than any that `SESSION EXPORT` returns can get `OVERLOADED`.
- **Test:** `RespAdmissionTest.leavesMemoryForOthersHoweverLargeTheImportedSessionsAre`.
