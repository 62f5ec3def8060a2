# One write above a cap made its hash unreadable for every session

- **Found by:** an independent tester (a model), on node processes, in the check of commit cc82a356.
- **Symptom:** With two of four groups down, a session from the failed half wrote one field. `HGETALL`, `EXISTS` and `DEL` of that hash then failed, also for new sessions.
- **Cause:** That commit showed such a write to every reader, who inherited limits that no live replica could meet.
- **Fix:** The commit is undone.
- **Cost:** [The write stays hidden](write_above_cap_stays_hidden.md), as before.
- **Test:** `HiddenWriteTest`.
