# A DEL that became visible after an expiry revived a field

- **Found by:** an independent tester (a model).
- **Symptom:** One live half acknowledged a `DEL`, and the other a later `HSET`. The field expired with its hash, and returned for ever at the heal.
- **Cause:** The partition tombstone ends the older header's expiry and spares newer fields. A replica that lacks it cannot tell this execution from one without a `DEL`.
- **Fix:** While two members are capped below a hash's passed expiry, a replica refuses to report as expired a field that was written after the hash's last `EXPIRE`, and at most 30 s before the caps (`ReadAdmission.checkMissedDeletion`).
- **Rejected on paper:** A tombstone that ends the expiry only for writers that have seen it, since no row records that, and two attempts of a put could disagree. A `DEL` that never ends an expiry, since an imported or restored header would then delete later fields. Refusing `DEL` in a partition, which misses its first 3 s.
- **Cost:** Reads of such a field, and of its whole hash, are refused until a replica returns or the hash is deleted. So are the [listings that include it](expired_hash_stops_listing_in_outage.md).
- **Second fix:** A `DEL` that nobody had acknowledged, and whose origin crashed with it, was committed at its restart. The refusal now also applies to one capped member until a fence has passed the expiry, and while the replica holds such a `DEL` that is
  undecided or hidden. The restarted origin aborts a `DEL` that a fence has passed (`UndecidedImports`), and nobody resubmits it.
- **A wrong guess:** that the origin may resume once a member has answered without a promise. The fence formed afterwards, so it waits until a member holds the `DEL`.
- **Cost of that:** such fields are refused for the first 3 s of an outage, and for all of it if no fence forms. An origin with an undecided `DEL` of a hash that has a header is not ready until all members have answered, if it was fenced.
- **Third fix:** that origin did not wait if it lacked the header. An `EXPIRE` at any time of its outage has a version below the `DEL`, so a restart beside a second outage revived the field.
  It now looks for the header only once it has the writes that the answering members had. That delays its stream by its catch-up, if it has such a `DEL` and a member is down (`keepsFieldExpiredAfterUnacknowledgedDeletionOfOriginThatLacksHeader`).
- **Tests:** `PartitionMaskReadTest.reportsNoExpiryThatDeletionOfTwoUnreachableReplicasMayEnd` and the tests `keepsFieldExpiredAfterUnacknowledgedDeletionOfCrashedOrigin` and `revivesNoFieldThatExpiresSoonAfterCrashOfDeletionsOrigin` there.
