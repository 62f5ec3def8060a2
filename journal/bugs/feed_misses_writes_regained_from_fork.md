# A change feed missed the writes that a shard regained after a fork

- **Found by:** an independent tester (a model).
- **How it showed:** A node returned from an image with clocks behind, and its peer later offered 10 writes that only it had. All replicas served them, but a consumer that had caught up never got them.
- **Cause:** Offered rows pass through no stream. Only an accepted loss expired a cursor.
- **Fix:** A cursor records the later of the last acceptance and the last offer, and expires when that rises.
- **Cost:** The consumer needs a full copy. So does one whose cursor is from release 0.4.0, in a shard that has had an offer.
- **Test:** `FeedTest.expiresACursorThatHasPassedTheWritesThatAForkReturns`.
