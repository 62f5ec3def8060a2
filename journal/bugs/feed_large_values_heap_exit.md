# A small item before large ones let two feed consumers stop a node

- **Found by:** an independent tester (a model).
- **How it showed:** A hash with one small field and 64 of 4 MB exhausted a heap of 384 MiB.
- **Cause:** After the small item the page started 64 gets, and kept their replies, which no limit counted.
- **Fix:** `FeedReplyBuffer` ends the page at the reply that fills it, and drops later ones. All pages of a node share a quarter of `max_unsettled_bytes`; beyond it a page ends with what it has. The window of gets grows fivefold a round.
- **Cost:** A cold page needs up to two more rounds of disk reads. Not timed.
- **Test:** `FeedAdmissionTest.keepsNoValuesBeyondAPageAfterASmallItem`, `FeedReplyBufferTest`.
