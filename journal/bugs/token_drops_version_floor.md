# A token drops the version floor, so a failed put still replaces the session's later transaction

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run token_drops_version_floor`, which is expected to fail.

**Kind:** lost write; the fix of failed_put_replaces_own_transaction (45f1c909) is incomplete. **0.4.0 has it too** (20 of 20), where it was the known bug.

**Promise:** Transactions ("A transaction wins over its own session's failed writes").

**Trigger:** No fault. A put of "cancelled" times out in flight. The session moves by its token, puts another key, and is exported and imported again, as between two web requests. It then compares and sets "open" to "paid", successfully. The failed put arrives.

**Expected:** "paid". **Got:** "cancelled".

**Runs:** 2 of 2; 20 of 20 keys each. **Control** (no token between the other put and the compare-and-set): 0 of 20.

**Cause:** `TokenCodec.encodeBytes` (line 95) stores the floor only if it is above the context's highest position, and the decoder otherwise returns 0 (line 212). That suffices for puts, whose versions exceed the context. `TransactionOperation` (line 131) sends `getVersionFloor()` alone, so the result is not raised.

From the code, not run: this should affect cookies, `SESSION RUN`, and the Python and Node packages, which pass a token with each command. `SiteCommands.isShared` likewise treats a floor below the site's past as shared, so another connection without a token has no floor.

**Fix to try:** keep the floor in the token while a write with that timestamp can still commit, also below the context.
