# A directory restore made expired hashes permanent

- **Found by:** an independent tester (a model). Release 0.4.0 did not have it.
- **Trigger:** The expiry of a hash passes between a directory backup and its restore.
- **Cause:** The origin drops an expired header that would delete a stored field. It recognized imported fields by the checksum in their ids, which those of a restore lack.
- **Fix:** Every plain version at a restore's timestamp counts as restored, since its cluster was empty. The fix is at the origin, so it covers the command of 0.4.0 too.
- **Test:** `ImportedHashTest.expiredHeaderOfRestoreMasksItsFields`.
- **Cost:** None.
