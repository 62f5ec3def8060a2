# A token dropped the version floor, so a failed put replaced the session's later transaction

- **Found by** an independent tester (a model), without a fault. Release 0.4.0 has it too.
- **How it showed:** a put of "cancelled" timed out in flight. The session put another key, passed through a token, and set "open" to "paid" with a compare-and-set. The failed put then replaced "paid", in 20 of 20 keys.
- **Cause:** a floor below the context was taken as redundant. That holds for puts, whose versions exceed the context, but a transaction needs the floor itself (V5). Three places dropped it: the token, the exchange of another user's token, and the site's session.
- **Fix:** a token stores such a floor as a negative offset, which release 0.4.0 reads and ignores. The exchange keeps it. From feature level 6, the site's past carries it as a reserved dot (`FloorDot`), so it is shared, logged and recovered with that past.
  A floor never ends, because a restarted origin can commit a failed write at any later time.
- **Tests:** `TokenCodecTest.restoresTheContextAndTheVersionFloor` and `SiteSessionTest.sharesAVersionFloorThatIsBelowThePast`. The simulator's users now pass such tokens, and its oracle follows a failed write through them.
- **Cost:** 10 bytes in each token of a session that has had an indeterminate write. After one in a site's session, the transactions of all its connections have [guards](../guards.md) for 42 s.
- **Limits:** a client of 0.4.0 that imports and exports a token drops the floor. Its format has no field that it would keep without using it, and it sends no floor itself.
  A Redis command whose node reaches no majority of the lease grantors cannot share its floor, and counts for other connections as [one without a reply](../../docs/redis.md#after-a-disconnection).
