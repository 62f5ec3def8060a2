# Token file link replaced (open)

- **Found by:** an independent tester (a model), on node processes.
- **Trigger:** `--token-file` is a dangling symbolic link.
- **Symptom:** the link is replaced, so a command that names its target misses the session's writes.
- **Cause:** `TokenFile` resolves the link only if its target exists.
- **Status:** No fix is finished. Proposal: Resolve it in any case.
- **Test:** `testing/known-bugs/run token_file_link_replaced`, which is expected to fail.
