# A stored Redis write was reported as rejected

- **Found by:** an independent tester (a model).
- **Symptom:** While the other nodes stopped accepting one node's certificate, its clients got `NOAUTH` without
  `indeterminate` for writes that had been stored.
- **Cause:** `NOAUTH`, `NOPERM` and `ERR` dropped the flag.
- **Fix:** Every error states the flag if it is set, and `Execution` sets it for any error that follows a possible write of
  its command. A replica's refusal of the node's own certificate is `UNREACHABLE`.
- **Cost:** Those three errors have parentheses if they are indeterminate.
- **Test:** `RespErrorsTest`.
