# After 256 restarts beside a dead replica, a shard takes no writes until that replica returns

- **Found by:** an independent tester (a model), on node processes. Line numbers are those of commit c407f588.
- **Status:** open. Two fixes were examined on paper, and none was built.
- **Trigger:** one of three replicas is down, and each of the other two is killed and restarted about 257 times, as in a crash loop of about 20
  minutes. Their disks are intact.
- **Expected:** a write succeeds a few seconds after each restart, as it does after the first 256.
- **Got:** then the write gets `RECOVERING` ("has not resumed its stream") for as long as the third is down (watched for 45 s). Reads work. Writes
  succeed 3 s after the third starts, and the last value is intact.
- **Runs:** 2 of 2; the refusal began at restart 257 in one and 259 in the other. **Control** (32 restarts): 0 of 1. Restarts 1 to 256 of each run
  passed too.
- **Cause:** each start without an answer from every member opens a gap, and a gap closes only when all members have merged it. At `MAX_GAP_COUNT`
  (recovery/StreamResumer.java:27, 93) the stream stays suspended. A node with one suspended stream is capped, so it coordinates no write in any shard
  (by reading).
- **Rejected:** one gap that spans two. The limits that frontiers had between them would become unverified, so sessions of that period would be
  refused the shard, and the writes between them have settled, which a write inside a gap must not. Without a limit, every heartbeat grows with each restart.
- **Fix to try:** at the limit, resume without a gap, and ignore the acknowledgments of unanswered members until the gaps close. A restart with undecided
  writes would still need a gap.
- **Test:** `testing/known-bugs/run gap_limit_stops_writes`, which is expected to fail.
- **With an excluded replica** a restart [leaves no gap](../exclusions.md), unless two arbiters restart with it. The case has three nodes, which exclude none.
