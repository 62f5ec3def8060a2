# Two unnamed imports of one file began two imports

- **Found by:** an independent tester (a model).
- **How it showed:** Found by reading. If one was killed, its hold stayed active, and a later import of the file continued it at
  its old versions instead of replacing newer values.
- **Cause:** The same as in [concurrent_restores_mix](concurrent_restores_mix.md).
- **Fix:** The same rule. The process that cancels its hold joins the other, and succeeds too if the other finishes the same input
  first.
- **Cost:** One more round of requests.
- **Test:** `ImportInputTest.joinsTwoUnnamedImportsThatBeginTogether`.
