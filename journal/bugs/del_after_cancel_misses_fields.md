# DEL after cancel misses fields (open)

- **Found by:** an independent tester (a model), on node processes.
- **Trigger:** `imports cancel` and a `DEL` during a partition.
- **Symptom:** fields that the other side imported survive.
- **Cause:** `KeyDeletion` considers only active holds.
- **Status:** No fix is finished. Proposal: Count a cancelled hold until all of its writes are visible.
- **Test:** `testing/known-bugs/run del_after_cancel_misses_fields`, which is expected to fail.
