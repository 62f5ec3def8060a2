# A token file that was a dangling symbolic link was replaced

- **Found by:** an independent tester (a model).
- **Symptom:** A command that named the target of the link began a new session, and read an older value.
- **Cause:** Only a link to an existing file was resolved.
- **Fix:** Dangling links are followed too, and a cycle is refused.
- **Cost:** None.
- **Test:** `SessionCommandsTest.createsTheTargetOfADanglingTokenFileLink` and `refusesATokenFileLinkCycle`.
