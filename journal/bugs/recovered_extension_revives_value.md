# A value expires and returns, if a replica missed the extension of a leader that failed

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run recovered_extension_revives_value`, which is expected to fail.

**Kind** wrong answer.
It is the remainder of `extended_value_expires_and_returns` that journal/one-expiry-time.md names. 0.4.0 has it too.

**Trigger** Three sites. The link between the leader and `s3` fails 0.6 s before a key's expiry. `PEXPIRE` reaches the leader 0.1 s later, and the leader crashes once `s2` has its `Accept`.
The random load (`run_release_load.py`) also showed a returning value once, to two sessions, with failing links and changes of the leader, and no crash.

**Expected** The value stays, or stays absent. **Got** One session reads `alice`, nil, `alice`.

**Runs** 2 of 2 (94758584). **Control** (the link stays up) 0 of 3 trials. **0.4.0** 1 of 1.

**Cause** `ReadResult.checkExpiries` knows only the decisions in this replica's register. The frontier passes the expiry once the leader is capped, before the next leader's round reaches `s3`.

**Fix to try** Let a member's status carry the earliest expiry that its open decisions extend, and withhold that one at its peers.
