# A slow survivor sorted all listed dots again for each part of a change list

- **Found by:** a model, in a run of [the main job at full size](../time-at-full-size.md).
- **Symptom:** in the middle of the outage, throughput fell to about 65% and stayed there.
- **Cause:** the index of 0e276cb5 was rebuilt for each part of a list. A slow node gets several copies of each, which made it slower still, and delayed its peers.
- **Fix:** 3122f9cd adopts a list in a time that does not depend on earlier ones.
- **Cost:** none measured. The layout that showed it was not run again.
- **Test:** `ListedDotsTest.indexesEachDotOfARepeatedListOnce`.
