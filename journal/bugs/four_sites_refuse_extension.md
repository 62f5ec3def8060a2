# With four failure groups, an outage of two stops the extensions of expiries

- **Found by** an independent tester (a model), in the fix of [recovered_extension_revives_value](recovered_extension_revives_value.md).
- **How it showed:** two of four sites were killed, one with a replica. `INCR` worked, but each `EXPIRE` blocked for 5 s and failed as indeterminate. The key then expired.
- **Cause:** two groups can run a frontier in such a cluster, so the leader cannot tell the outage from a partition in which the other half reports the old expiry. It held each attempt for 2 s.
- **Fix:** the refusal is now immediate and definite (0.03 s in the tester's script, on a loaded machine). The refusal itself stays: without it, the other half would have to refuse every expired value, against P3.
- **Test:** `TransactionExpiryTest.refusesAnExtensionAtOnceInALastingPartition`.
- **Cost:** sliding expiries and renewed locks end in such an outage, as [the guarantees](../../docs/guarantees.md#transactions) say. A plain `SET` with a new expiry still works.
