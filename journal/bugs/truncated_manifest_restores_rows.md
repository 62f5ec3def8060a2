# A truncated manifest brought back removed rows

- **Found by:** an independent tester (a model), who saw a purged tombstone return in a test of the store alone.
- **Symptom:** after the last records of RocksDB's manifest were cut off, the store opened with no report of damage. It had purged tombstones again, and also the rows of a replica that it had cleared. Those can be deleted keys.
- **Cause:** an outdated manifest shows in a sequence number that the checkpoint also has. A purge and the clearing of a range did not raise it.
- **Fix:** every change of rows raises it. The store then uses the manifest's copy, or is rebuilt and compared with its peers.
- **Cost:** one more small table for each clearing. No format changes.
- **Test:** `StoreDamageTest.restoresNoRemovedRowUnreportedAfterTheManifestIsTruncated`.

The same tester saw one other mismatch, of which no details were kept.
