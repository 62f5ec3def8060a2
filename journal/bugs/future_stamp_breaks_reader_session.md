# Future stamp breaks reader session (open)

- **Found by:** an independent tester (a model), on node processes.
- **Trigger:** a write with an invented token that has a future time origin and 508 caps.
- **Symptom:** a session that reads it gets `ERR` at other nodes.
- **Cause:** A regression of [stamps](w2_old_disk_merged_token.md#stamps): `ContextValidator` checks neither the time nor the size of a provenance.
- **Status:** No fix is finished. Proposal: Check both.
- **Test:** `testing/known-bugs/run future_stamp_breaks_reader_session`, which is expected to fail.
