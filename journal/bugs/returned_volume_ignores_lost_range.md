# A returned volume ignored a shard that had lost only a damaged range

- **Found by:** an independent tester (a model), on node processes. No release had it.
- **Symptom:** One replica died, and the two others had a bad block with the same keys. After `replace-node`, the removed node started with its intact volume, and logged no event.
  After `accept-loss`, 15 of 200 acknowledged keys were absent.
- **Cause:** `LostWriteReturner` selected only the losses with an end position. A loss of ranges alone has none.
- **Fix:** It selects the losses with a lost range too.
- **A second case, from reading:** A node whose frontier is below the purge horizon fills no range, since it lacks later deletes, but it logged `lost_writes_returned`. It now logs `lost_writes_not_returned`.
- **Cost:** None measured.
- **Test:** `RemovedNodeRangeTest.fillsARangeThatIsTheOnlyLossUnlessTheRemovedNodeIsOutdated`.
