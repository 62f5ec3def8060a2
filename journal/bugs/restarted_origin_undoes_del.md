# Restarted origin undoes DEL (open)

- **Found by:** an independent tester (a model), on node processes.
- **Trigger:** a node fails during an import, hashes are deleted, and it restarts.
- **Symptom:** the hashes return.
- **Cause:** The node commits its undecided fields at the restart. It showed in 3 of 8 attempts.
- **Status:** No fix is finished. Proposal: Apply the partition's tombstone when imported fields are read or merged.
- **Test:** `testing/known-bugs/run restarted_origin_undoes_del`, which is expected to fail.
