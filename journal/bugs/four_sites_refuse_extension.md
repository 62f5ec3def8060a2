# With four failure groups, an outage of two stops the extensions of expiries (open)

- **Found by** an independent tester (a model), in the fix of [recovered_extension_revives_value](recovered_extension_revives_value.md).
- **How it showed:** two of four sites were killed, one with a replica. `INCR` worked, but each `EXPIRE` blocked for 5 s and failed as indeterminate. The key then expired.
- **Cause:** two groups can run a frontier in such a cluster, so the leader cannot tell the outage from a partition in which the other half reports the old expiry. It held each attempt for 2 s.
- **Fix:** the refusal is now immediate and definite (0.03 s in the tester's script, on a loaded machine). The refusal itself stays.
- **Fix to try:** a half that may lack extensions shows no expiry that it cannot confirm, so values expire late there, which is allowed. An independent tester (a model) pointed that out; the first argument, that this half would have to refuse them, was wrong.
- **Why that is not built:** a version has also expired once the *session's* timestamp passes it (E1), and clients of 0.4.0 rely on that for their caches and snapshots (E4). A session in that half soon has such a timestamp.
  The replica would also need a durable bound on the expiries that it reported before the silent sites became a quorum, or those values would return.
- **Test:** `TransactionExpiryTest.refusesAnExtensionAtOnceInALastingPartition`. `testing/known-bugs/run four_sites_refuse_extension` is expected to fail.
- **Cost:** sliding expiries and renewed locks end in such an outage. A plain `SET` with a new expiry still works.
