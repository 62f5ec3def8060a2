# Fork of other shard blocks offer (open)

- **Found by:** an independent tester (a model), on node processes.
- **Trigger:** an image and a restart with clocks behind leave one shard with one fork, and others with two.
- **Symptom:** its replicas still differ after 38 s with all nodes up.
- **Cause:** Not traced.
- **Status:** No fix is finished. Proposal: None yet.
- **Test:** `testing/known-bugs/run fork_of_other_shard_blocks_offer`, which is expected to fail.
