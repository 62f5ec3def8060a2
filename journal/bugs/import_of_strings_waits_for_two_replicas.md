# An import of strings failed in a writable shard, if two replicas had failed just before it

- **Found by:** an independent tester (a model).
- **Symptom:** A shard of four replicas had run one `INCR`. Two crashed, and an import saved `0 of 100 items` until one returned. Release 0.4.0 imported them.
- **Cause:** The check for [later results](import_replaces_field_transaction.md) used the condition for deletions, which two replicas can commit alone. A transaction needs all but one.
- **Fix:** The origin goes on if a peer's status from after the hold's propagation shows no open decision, and no write that the origin lacks (`LaterResults.knowsAllDecisions`).
- **Rejected:** Going on whenever two replicas are left. The origin may be the one member that has not voted.
- **Tests:** `ImportedHashTest.importsStringAfterTwoOfFourReplicasHaveFailed` and `refusesStringWhileOnlyTheOtherSurvivorHasADecision`.
- **Cost:** None. The import still waits if both survivors have an open decision, or if one has rebooted or lost its disk.
