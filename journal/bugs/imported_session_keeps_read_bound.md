# Imported session keeps read bound (open)

- **Found by:** an independent tester (a model), on node processes.
- **Trigger:** at a site that has rebooted during an outage, one connection sends `GET`, `SESSION IMPORT` and a write.
- **Symptom:** the write's readers are refused old keys, or it stays hidden.
- **Cause:** A regression of [the fix of such a site's reads](rebooted_site_refuses_session.md): `ConnectionSession` merges the read lease's bound into the private session. A second tester saw the hidden write once.
- **Status:** No fix is finished. Proposal: Merge only what the reads have returned.
- **Test:** `testing/known-bugs/run imported_session_keeps_read_bound`, which is expected to fail.
