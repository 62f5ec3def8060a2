# A restarted origin undid a DEL

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** a node failed during an import, hashes were deleted, and they returned when it restarted, in 3 of 8 attempts.
- **Cause:** an origin checks the partition's tombstone when it admits a field, and `DEL` scans the committed fields. A field that is undecided during the scan escaped
  both, and was committed later: by the origin's restart, by a late acknowledgment, or by a resubmission.
- **Fix:** `DEL` waits until no replica that failed during the import is capped (`PendingImports`). The fence that lifts a cap proves that each undecided field
  is either resubmitted, and so visible, or unacknowledged. The restarted origin aborts the unacknowledged ones (`UndecidedImports`), and a resubmission checks the
  tombstone again (`PartitionTombstones.checkResubmission`). No format changes.
- **Rejected:** only refusing `DEL` while the origin is capped. The fence lifts the cap, and the restart still committed the fields.
- **Cost:** during an import, and always at a node without replicas, `DEL` waits for the fence after a failure, about 3 s, and fails if the cap stays. A restarted origin with such fields
  coordinates no write of that shard until one member has answered, or all if they have promised a fence. It reports that it is not ready meanwhile; the other member
  coordinates the writes. [A resubmission of the fields](undecided_import_keeps_node_unready.md) also ends that wait.
- **Tests:** `UndecidedImportTest`, and `PendingImportDeletionTest.waitsUntilAFenceHasLiftedTheCapOfOneReplica`.
