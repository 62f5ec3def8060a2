# One read of a write above a cap stopped a site's reads without a token

- **Found by:** an independent tester (a model), on node processes, in the check of commit cc82a356.
- **Symptom:** After one `GET` of such a write, the site's session was refused until the heal, even for keys that it wrote afterwards.
- **Cause:** That commit showed such a write to every reader, who inherited limits that no live replica could meet.
- **Fix:** The commit is undone.
- **Cost:** [The write stays hidden](write_above_cap_stays_hidden.md), as before.
- **Test:** `HiddenWriteTest`.
