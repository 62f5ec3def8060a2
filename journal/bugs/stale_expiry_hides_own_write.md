# A replica with an outdated expiry reported a session's own field as absent

- **Found by:** an independent tester (a model).
- **How it showed:** A session deleted an expiring hash at one replica, and wrote a field at a second. Both crashed. The third had the field and not the `DEL`, and answered nil from the old expiry on. So did a node that had missed an extension, while it caught up after an outage.
- **Cause:** A get checked for a missing header only if it returned a value, and not if the outdated header had masked it.
- **Fix:** It checks in both cases, as scans do.
- **Cost:** Such a read is refused until a replica with the `DEL` returns.
- **Test:** `PartitionMaskReadTest.refusesFieldThatAnOutdatedExpiryMasks`.
