# An idle client refused valid tokens with `TOKEN_FROM_FUTURE`

- **Found by** an independent tester (a model).
- **How it showed:** after all nodes had restarted with clocks 60 s ahead, a fresh token was refused permanently for 20 s.
- **Cause:** the token was compared with an estimate of cluster time that was up to 30 s old.
- **Fix:** `TokenImport` asks a node for the time before it refuses, in the Java client and on the Redis port.
- **Cost:** such an import waits for a ping, and fails with `UNREACHABLE` at the timeout if no node is available.
- **Test:** `StaleStateTest.acceptsATokenAfterTheTimeHasSteppedForward`.
