# Multi get accumulates stamps (open)

- **Found by:** an independent tester (a model), on node processes.
- **Trigger:** a session sends only multi-gets through 17 reboots beside a dead node.
- **Symptom:** it and its readers are refused intact shards.
- **Cause:** A regression of [stamps](w2_old_disk_merged_token.md#stamps): `MultiGet` keeps those that nodes have checked, and more than 16 become `Stamp.OLDEST`.
- **Status:** No fix is finished. Proposal: Remove checked operands, as a get does.
- **Test:** `testing/known-bugs/run multi_get_accumulates_stamps`, which is expected to fail.
