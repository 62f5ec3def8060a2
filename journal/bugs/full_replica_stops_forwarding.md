# A client's writes are not forwarded while it reaches one replica whose disk is nearly full

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run full_replica_stops_forwarding`, which is expected to fail.

**Kind** refusal.

**Trigger** Two faults. One of a key's three replicas has under 512 MiB free. The links from a client's site to the other two fail. All nodes run, and route around those links.

**Expected / Got** Expected forwarding after about 3 s. Every `SET` at that site gets `OVERLOADED` after 5 s, for the 35 s that were watched. Another site writes the key meanwhile.

**Runs** 3 of 3.

**Control** The link to the full replica fails too: not reproduced, 1 of 1.

**Cause** `Router.connectThroughGateway` opens no gateway connection while any replica `isUsable() && isAvailable()`. A nearly full node reports itself available, and refuses each write.

**Fix to try** Leave out the replicas that have refused the operation (`shedMask`, `lastingRefusalMask`) once the others have timed out.
