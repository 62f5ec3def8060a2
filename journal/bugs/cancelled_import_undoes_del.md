# Cancelled import undoes DEL (open)

- **Found by:** an independent tester (a model), on node processes.
- **Trigger:** `imports cancel` within 30 s of an import's start.
- **Symptom:** its last fields bring back deleted hashes.
- **Cause:** `PartitionTombstones` checks only the versions of an active hold, and the items are then admitted as ordinary writes. A cancelled restore probably shares this.
- **Status:** No fix is finished. Proposal: Mark an import's writes, and refuse them after the cancellation.
- **Test:** `testing/known-bugs/run cancelled_import_undoes_del`, which is expected to fail.
