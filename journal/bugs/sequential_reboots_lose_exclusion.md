# Reboots in quick succession lost an exclusion

- **Found by:** an independent tester (a model), on node processes, before any release had [exclusions](../exclusions.md).
- **How it showed:** One of five nodes was dead, and each of the others rebooted as soon as all were ready. One start then did not confirm its exclusion, and transactions were refused until the dead node returned.
- **Cause:** An arbiter that had restarted got the id again after two requests, a second apart. It was ready sooner.
- **Fix:** The requests are a quarter of a second apart, and a new nonce is used at once.
- **Cost:** Four times as many requests while a peer is excluded.
- **Test:** `LongOutageTest.keepsTheExclusionIfEachNodeRebootsOnceThePreviousIsAvailable`.
