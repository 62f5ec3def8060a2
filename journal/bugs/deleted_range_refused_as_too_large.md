# A range was refused as too large just after its items were deleted

- **Found by:** `KeyDeletionTest.deletesAHashThatExceedsTheLimitOfASnapshot`, once, on a busy machine.
- **How it showed:** `HLEN` after the `DEL` of a hash of 68 MiB got the permanent `FRAME_TOO_LARGE`.
- **Cause:** The limit was applied to the stored rows, while the deletes had not settled yet.
- **Fix:** If unsettled writes could bring the rows that were read below the limit, the refusal is the imminent `OVERLOADED`, which the node and the client retry.
- **Cost:** Each retry reads up to 64 MiB again, until those writes have settled.
- **Test:** `ScanBoundsTest.refusesARangeForItsSizeOnlyUntilItsItemsAreDeleted`.
