# A returned volume omitted the rows of a range that the survivor had lost

- **Found by:** an independent tester (a model), on node processes. No release had it.
- **Symptom:** Two nodes were replaced by force, and the survivor had one bad block. Both started again with intact volumes and logged `lost_writes_returned`.
  After `accept-loss`, 60 of 2,000 acknowledged keys were absent.
- **Cause:** [The return](force_removed_volume_is_erased.md) sent only rows above the purge horizon, although a lost range lacks rows of any age. It also did not
  notice ranges that the copy to the new members found later. And a new member never became active without that range, so the shard took no write.
- **Fix:** It selects its rows as a restore does (`LostItems`), repeats when the lost ranges grow, and logs the event only when no member is still copying.
  A node whose frontier is below the horizon fills no range, since it lacks later deletes. A joining member that lacks only lost ranges becomes active.
- **Cost:** The event comes only after the copy. The rows of a filled range get a version just above the horizon.
- **Test:** `ForcedRemovalTest`, with a damaged survivor.
