# Abandoned write beats write after pause (open)

- **Found by:** an independent tester (a model), on node processes.
- **Trigger:** a client abandons a Redis write at a node that is paused for under 5 s, and writes the key again there.
- **Symptom:** the abandoned write can win.
- **Cause:** By reading, both writes are backdated to the start of the pause. Only one branch of `MutationWriter` waits until an open socket has been read.
- **Status:** No fix is finished. Proposal: Wait for `isDecidedByReading` in every branch, and compare a connection's own writes by their whole version.
- **Test:** `testing/known-bugs/run abandoned_write_beats_write_after_pause`, which is expected to fail.
