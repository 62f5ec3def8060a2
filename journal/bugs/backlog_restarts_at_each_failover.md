# Each change of replica restarted a feed's whole backlog

- **Found by:** an independent tester (a model).
- **How it showed:** A consumer's node was paused after every 30 pages of a backlog of 40. After 150 pages it had received 115,000 repeats, and had not caught up.
- **Cause:** Progress in a backlog was only in the cursor's hint, which another replica discards. The position rose at the end of the pass.
- **Fix:** A replica records its settled position with the end of its ring each second, and with the end of its change index after each quarter of a ring, at most every 10 s (`OffsetMarks`). A cursor's position rises at each such mark.
- **Cost:** Up to one more flush every 10 s at a node with a busy feed. The marks are in memory, so a replica gives no progress in the part of a backlog from before its last start or repair.
- **Test:** `FeedTest.keepsItsProgressInABacklogThroughChangesOfTheReplica`.

## The first fix lost changes

It raised the position to just below the lowest one among the remaining rows (c591b1ac, in no release). An independent tester (a model) and 1 to 2% of the simulator's seeds showed two faults.
A row's position differs between replicas, after a retried put or beside a cap. And a page that ends early passes the first entry of a repeated key, which may be the only one with the winner's position.
