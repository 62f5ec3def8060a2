# A cancelled import undid a DEL

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** after `imports cancel` within 30 s of an import's start, its last fields brought back deleted hashes.
  A cancelled restore did the same on node processes: 120 fields in one run, and none after the fix.
- **Cause:** `PartitionTombstones` checked only the versions of an active hold. The command learns of a cancellation up to a second
  after the nodes, which admitted its items meanwhile as ordinary writes. A cancelled restore, also of lost shards, took the same path.
- **Fix:** the origin refuses, with `VERSION_EXPIRED`, a put with a sort key that has the timestamp, keyspace and context of a
  cancelled hold's items (`HoldTable.matchesUnfinishedImport`). A finished import needs no refusal: a late write repeats a version that `DEL` has seen.
- **Cost:** a session's first write is refused too if it has a sort key, its timestamp lies in the hold's 16 ms, and it arrives after the cancellation.
- **Test:** `PartitionTombstoneTest.refusesAFieldOfACancelledImportButAdmitsASessionWriteOfTheSameTimestamp`.
