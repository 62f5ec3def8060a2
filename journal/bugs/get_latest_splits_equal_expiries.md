# One of two items with equal expiries stays after `getLatest`

- **Found by** an independent tester (a model): a snapshot showed one of them as expired and the other as present.
- **Cause:** a transaction judged expiry by the leader's clock and wrote a tombstone, which was visible before the frontier reached the expiry.
- **Fix:** [One time decides an expiry](../one-expiry-time.md). The transaction waits for the frontier, inherits it, and writes no tombstone.
- **Test:** `TransactionExpiryTest.showsEqualExpiriesTogether`.
- **Cost:** a transaction that meets an item at its expiry waits for the frontier's lag.
