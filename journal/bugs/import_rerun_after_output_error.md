# The retry of an import whose output had failed overwrote later writes

- **Found by:** an independent tester (a model).
- **How it showed:** With standard output on a full volume, an import finished and exited 1. The retry was a new import.
- **Cause:** The output was checked after the progress file had been deleted.
- **Fix:** The command checks it before, so the retry only reports the result.
- **Cost:** None.
- **Test:** `OperatorCommandsTest`.
