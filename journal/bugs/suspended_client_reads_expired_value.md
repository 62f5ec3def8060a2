# After a suspension, the Java client's cache serves a value that expired 17 s ago

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run suspended_client_reads_expired_value`, which is expected to fail.

**Kind** wrong answer, of low harm: causality holds.

**Trigger** One fault. A client has a login key in its cache. Its machine is suspended for 20 s, with a stopped monotonic clock (SIGSTOP and libfaketime). The value expires meanwhile. A new session reads the key just after the resumption.

**Expected / Got** Expected "not found". Got the value, 17 s after its expiry. A session that has seen the expiry gets "not found".

**Runs** 2 of 2.

**Control** The process is stopped as long, but its clocks run: not reproduced, 1 of 1.

**Cause** `CachedKey.findReply` measures a reply's age on the monotonic clock. The window ends with the next refresh.

**Fix to try** Also require an age under 600 ms by the wall clock, which a resumed machine normally corrects; otherwise document it. A machine whose clocks all stand still, as here, cannot detect it.
