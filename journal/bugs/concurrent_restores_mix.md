# Two simultaneous restores both succeeded

- **Found by:** an independent tester (a model).
- **How it showed:** The cluster ended in a state of neither backup.
- **Cause:** Each listed the holds, and then created its own under a random name.
- **Fix:** `ClusterHolds.resolveConflict` lists them again after the new hold has reached the nodes, so at least one process sees
  the other. The one with the higher timestamp cancels its hold. The other waits 10 s for that, and otherwise cancels its own,
  since its competitor may have begun without seeing it.
- **Cost:** One more round of requests. The refused run leaves a cancelled entry in `imports list`.
- **Test:** `RestoreTest.refusesARestoreIfAnotherBeginsWhileItChecksThatTheClusterIsEmpty`.
