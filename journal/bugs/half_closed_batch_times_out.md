# A half-closed client's large batch always timed out

- **Found by:** an independent tester (a model).
- **Symptom:** After the fix of [command_outlives_disconnection](command_outlives_disconnection.md), an `MSET` of 3,000
  remote keys behind another write always got `TIMEOUT`.
- **Cause:** The check read 32 keys at a time, and its own duration counted toward the limit of 5 s.
- **Fix:** It reads 2,048 at a time, as the batch writes them, and the limit applies only at its start. The version does not
  depend on how long the check takes.
- **Cost:** None known.
- **Test:** `DistantHashTest.writesManyFieldsForAHalfClosedClient`.
