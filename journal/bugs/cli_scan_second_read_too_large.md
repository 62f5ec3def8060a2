# `scan` could refuse a result that fits a snapshot

- **Found by:** a model, from reading.
- **How it showed:** in a unit test only: `FRAME_TOO_LARGE` for a result just below 64 MiB, under concurrent deletes.
- **Cause:** after deletes had shortened the result, the second read added a whole page in reserve.
- **Fix:** if that read is too large, it is repeated with only the missing number of items.
- **Cost:** one more read in that case.
- **Test:** `SnapshotScanTest.omitsThePageInReserveIfTheSnapshotWouldBeTooLarge`.
