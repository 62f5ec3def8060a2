# A feed's cursor passed a delete that it had postponed

- **Found by:** the simulator, in `TRANSACTIONS` seed 20006.
- **Symptom:** The cursor's position passed a delete that the feed had not delivered. Another replica would have continued without it.
- **Cause:** A page lists a repeated key at its last entry, which was an imported put that had lost to the delete. The page ended before that entry, and the cursor's progress passed the delete.
- **Fix:** Only an entry with a higher timestamp postpones a key.
- **Test:** `FeedTest.keepsExactMirrorsUnderFaults`, with that seed.
- **Cost:** 8 bytes for each entry of the ring.
