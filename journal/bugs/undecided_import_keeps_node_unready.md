# An undecided imported field kept a restarted node unready (fixed in part)

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** a node failed during an import of fields, was fenced, and restarted while another replica was down. `/ready` stayed 503 until that replica returned. No request was refused.
- **Cause:** `UndecidedImports` kept the stream suspended until all members had answered, in order to abort the fields. That was a cost of [restarted_origin_undoes_del](restarted_origin_undoes_del.md).
- **Fix:** the running member already fetched these fields and resubmitted them. Once the origin's store has the same version of each, the stream resumes with an ordinary gap.
- **Safety:** the gap commits only duplicates of settled writes, which passed their own check of the partition's tombstone. A `DEL` must already delete those, and its tombstones win over both attempts.
- **Rejected:** reporting readiness with a suspended stream, since the node is capped and coordinates no write. Aborting without all members, since the absent one may hold the field and commit it inside the gap.
  Accepting a newer version too, since the returning member could get the committed field before the tombstone that was resubmitted in its place.
- **Still open:** the node waits as before if one of the fields was deleted or overwritten, or if its resubmission is refused, as it can be after the import was cancelled.
- **Cost:** store lookups of the undecided fields while the stream waits, with at most 256 unresolved in each pass.
- **Test:** `FencedImportReadinessTest`. Its case with a deleted partition is expected to fail.
