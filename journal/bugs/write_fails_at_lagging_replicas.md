# A client gave up a write after 200 ms although its replicas were answering

- **Found by:** the simulator (seeds 56319213 and 56416460 at c407f588).
- **How it showed:** Two distant replicas were up, but lagged the frontier, and so were not in the live set. A write failed as
  indeterminate with `UNREACHABLE`, and committed a moment later.
- **Cause:** The client expected the reply after one round trip, because it counted only live followers toward the time of a commit. The
  origin then seemed silent, and every replica failed.
- **Fix:** With no live follower, the expected time includes the round trip to the farthest one.
- **Cost:** In that state the client notices the death of an origin later by that round trip. Not measured.
- **Test:** `OutageTest.waitsForTheReplicationOfAWriteAtReplicasOutsideTheLiveSet`.
