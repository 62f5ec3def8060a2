# One `SCAN` at a rebooted site gave a later session a false `DATA_LOST`

- **Found by:** an independent tester (a model).
- **Symptom:** a site rebooted while another was down, and a client without a token ran `SCAN`. A later session of that site was refused 4 of 10 old keys for good, and its write stayed hidden during the outage.
- **Cause:** such a site reads under an upper bound of its past. Gets and scans of a partition return the past of their result separately. A listing returns only its whole context, so the bound entered the site's past.
- **Fix:** `SCAN`, `KEYS`, `FEED CURSORS`, `FEED READ` and `SESSION COMPACT` need the recovered past, as writes do (`CommandRunner`). They are the other queries that inherit their whole context.
- **Test:** `ReadLeaseImportTest`.
- **Cost:** without a token, those commands get `ISOLATED` at such a site until it has recovered its past.
