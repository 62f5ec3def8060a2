# A conflicting write fails only at its timeout (open)

- **Found by:** a model, by reading.
- **Symptom:** one attempt of a plain write is indeterminate, and the next gets `WRITE_CONFLICT`. The client repeats it until its timeout.
- **Cause:** a write that may be stored cannot take a new version, and `WRITE_CONFLICT` is retryable.
- **Not attempted:** failing at once. A replica that holds the first attempt may still acknowledge a repetition.
- **Test:** `AttemptDeadlineTest.isExpectedToFailToReportAConflictAfterAnIndeterminateAttemptBeforeTheTimeout`.
