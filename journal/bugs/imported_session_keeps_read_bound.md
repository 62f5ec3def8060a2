# `SESSION IMPORT` kept the bound of a lease for reads

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** After a site's only node had rebooted during an outage, a connection ran `GET`, `SESSION IMPORT` and `SET`. The write stayed hidden, or its readers were refused unchanged keys.
- **Cause:** The connection retained the context of its last command, with the [bound on the lost past](rebooted_site_refuses_session.md).
- **Fix:** After a read without a lease for writes, it retains only the site's known past and its own results. That also applies to the next command of a pipeline.
- **Cost:** One more lease check for each read. Speed was not measured.
- **Test:** `ReadLeaseImportTest`.
