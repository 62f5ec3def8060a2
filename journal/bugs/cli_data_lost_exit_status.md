# A data command reported DATA_LOST as bad input

- **Found by:** an independent tester (a model).
- **Symptom:** The exit status was 2, where a failed request has 1.
- **Cause:** Every permanent code but the two of access control counted as bad input.
- **Fix:** The codes that reject input are listed, and all others give 1.
- **Cost:** None.
- **Test:** `ExitStatusTest`.
