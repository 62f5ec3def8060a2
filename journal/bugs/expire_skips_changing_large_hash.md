# EXPIRE returned 0 for a large hash that always had a field

- **Found by:** an independent tester (a model).
- **Symptom:** With 12,000 deleted fields and a moving live one, `EXPIRE` set no expiry in a quarter of the calls.
- **Cause:** It accepted "no item" from the search of [scan_omits_changing_hash](scan_omits_changing_hash.md).
- **Fix:** The same search in one snapshot. See [the rule](../partition-mask.md).
- **Test:** `PartitionMaskReadTest.findsFirstFieldOfChangingHashBehindTombstones`.
- **Cost:** None.
