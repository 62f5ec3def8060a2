# A DEL that became visible after an expiry revived a field (fixed for acknowledged DELs)

- **Found by:** an independent tester (a model).
- **Symptom:** One live half acknowledged a `DEL`, and the other a later `HSET`. The field expired with its hash, and returned for ever at the heal.
- **Cause:** The partition tombstone ends the older header's expiry and spares newer fields. A replica that lacks it cannot tell this execution from one without a `DEL`.
- **Fix:** While two members are capped below a hash's passed expiry, a replica refuses to report as expired a field that was written after the hash's last `EXPIRE`, and at most 30 s before the caps (`ReadAdmission.checkMissedDeletion`).
- **Rejected on paper:** A tombstone that ends the expiry only for writers that have seen it, since no row records that, and two attempts of a put could disagree. A `DEL` that never ends an expiry, since an imported or restored header would then delete later fields. Refusing `DEL` in a partition, which misses its first 3 s.
- **Cost:** Reads of such a field, and of its whole hash, are refused until a replica returns or the hash is deleted. So are the [listings that include it](expired_hash_stops_listing_in_outage.md).
- **Still open:** A `DEL` that nobody acknowledged, and whose origin crashed with it, is committed at its restart. Refusing with one member down would apply to every outage.
- **Tests:** `PartitionMaskReadTest.reportsNoExpiryThatDeletionOfTwoUnreachableReplicasMayEnd` and `isExpectedToFailToKeepFieldExpiredAfterUnacknowledgedDeletionOfCrashedOrigin`.
