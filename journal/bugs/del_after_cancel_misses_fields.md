# A DEL after a cancellation missed imported fields

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** after `imports cancel` during a partition, a `DEL` succeeded, and the fields that the other side had imported survived it.
- **Cause:** `KeyDeletion` considered only active holds, although the fields of a cancelled import may still be above the frontier.
- **Fix:** a cancelled import counts until the frontier has passed its end by a second, for every replica of the key (`PendingImports`).
- **Cost:** `DEL` in the import's keyspaces makes its second pass for a second longer. It fails with `UNREACHABLE` while a replica of the key that failed during the
  import is capped, or two may be on a working side of a partition. `imports cancel` no longer ends that. In the first case, with three sites on each side,
  all 40 commands were refused until the heal.
- **Test:** `PendingImportDeletionTest.failsAfterACancellationOnlyIfTwoReplicasFailedDuringTheImport`.
