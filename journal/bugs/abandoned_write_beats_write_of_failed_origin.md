# An abandoned Redis write overwrites a later write whose origin has just failed (open)

- **Found by:** an independent tester (a model), on node processes, in the check of [the fix for imports](import_overwrites_write_after_pause.md).
- **Symptom:** A client abandoned a `SET` at a paused node, and got `OK` for the same key at another. That node failed 0.55 to 0.7 s before the first resumed.
  The abandoned value won for 2 to 9 of 10 keys. With a delay of 0.8 s or more, or before that fix, it won for none.
- **Cause (from reading):** The write is now dated above the later one, so only the read of its key protects that one. The read accepts a frontier with one capped
  replica, whose last acknowledged writes are undecided and hidden at the survivors.
- **Status:** No fix was tried. The earlier fix stays, since the loss that it prevents needs only one fault and has a wider window.
- **To try:** Wait until the frontier's limit for every member has passed the version, and refuse otherwise. Or make the read report an undecided write of the key.
  The check for a write that follows its session's past has the same gap.
- **Test:** `testing/known-bugs/run abandoned_write_beats_write_of_failed_origin`, which is expected to fail.
