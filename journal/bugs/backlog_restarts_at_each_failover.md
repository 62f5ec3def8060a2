# Each change of replica restarted a feed's whole backlog

- **Found by:** an independent tester (a model).
- **How it showed:** A consumer's node was paused after every 30 pages of a backlog of 40. After 150 pages it had received 115,000 repeats, and had not caught up.
- **Cause:** Progress in a backlog was only in the cursor's hint, which another replica discards. The position rose at the end of the pass.
- **Fix:** With each page the position rises to just below the lowest one that remains. The ring keeps those minima, and the store computes them for its change lists (`ChangeListMinima`), so no format changes. The script then took 44 pages, with 3,000 repeats.
- **Cost:** A node reads each block of its change index once more. In the index, a change of replica repeats the rest of one flush.
- **Test:** `FeedTest.keepsItsProgressInABacklogThroughChangesOfTheReplica` and `StoreTest.boundsThePositionsThatRemainInTheChangeIndex`.
