# A backup after an undeclared image lacked a write that one of its rows depended on

- **Found by:** the simulator (`LONG_OUTAGE`). It was not run on node processes.
- **How it showed:** Two members committed a write, and a row of another shard settled with it as a dependency. One member failed, and the other returned from an image that had a fence of the first.
  A backup then had that row, and the older value of the lost write's key.
- **Cause:** The image continues its fence, and publishes the lost period as an open range. `CutSnapshot` applied the range to dots only, and a settled row has only limits.
- **Fix:** A range that is marked as rolled back also bounds the limits that a cut covers, as it does those of a read.
- **Cost:** While such a range is open, no backup has a cut.
- **Test:** `BackupAfterImageTest`.
- **What remains,** by reasoning: a cut within the moment that the mark needs to reach the exporting replica.
