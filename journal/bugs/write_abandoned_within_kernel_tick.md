# A Redis write that is abandoned at once wins after a pause too short to detect

- **Found by:** the author of the fix for [abandoned_write_wins_after_brief_pause](abandoned_write_wins_after_brief_pause.md) (a model), on node processes.
- **Symptom:** During a pause of 200 ms, a client sent a write, closed the socket after 2 ms, and wrote the key elsewhere. The abandoned write won.
- **Cause:** Linux reports the age of a socket's last data in timer ticks of up to 10 ms. The node rounded the arrival up, so that a half-closed
  client's write beats those that were acknowledged before it was sent, and took that as the contact time too.
- **Fixed part:** With evidence of a delay, the contact time is a lower bound: the start of a gap of 50 ms in the loop, or else, if the data was read over 10 ms late,
  the arrival rounded down. The version stays at the upper bound. The write waits for the frontier, and is refused if its key has changed since the lower bound.
  On node processes, pauses of 200 ms and 40 ms lost none of 240 writes each.
- **Cost:** Such a half-closed write takes a wait for the frontier and a read. It gets `TIMEOUT` if another connection wrote the key just before it, or a replica has just failed.
- **Open part:** A pause of under 50 ms, in whose last 20 ms the command arrives, or which holds back the end of a large one. Pauses of 14 and 16 ms each lost 3 of 20 writes in one round,
  and one of 20 ms at two nodes lost 1 of 20 to abandoned commands of 500 KB.
  By reading, so can two half-closed writes that arrive within one timer tick at two nodes that are both paused for under 250 ms,
  or of which the first begins [a long pipeline](abandoned_pipeline_wins_after_brief_pause.md).
- **Fix:** [The contact time](../redis-contact-time.md) replaced the detection of pauses. The rest of this entry describes commit 448517e1.
- **Test:** `PausedNodeWriteTest.keepsALaterWriteThatFollowsAnAbandonedOneWithinAKernelTick`.

## Two executions that the cluster cannot tell apart

Node N is idle, so its loop sleeps from 0 ms until its next tick at 40 ms. The kernel's timer ticks at 10 and 20 ms. Node M is nearby.

| time | execution A | execution B | what the nodes observe in both |
| --- | --- | --- | --- |
| 11 ms | N is paused; client X sends it `SET k old`, and closes | nothing | nothing |
| 13 ms | X sends `SET k new` to M | the same | M reads `SET k new` |
| 16 ms | X gets `OK` | the same | M replies |
| 18 ms | N resumes | X sends `SET k old` to N, and half-closes | N wakes, and reads the command and the end of the input, with an age of 0 |

In A the key must end as `new`. In B nothing has failed, so N must reply `OK`, and the key must end as `old`. The reset of A comes only after that reply.
To refuse in both, a healthy node would refuse a half-closed write whose key has changed in the last 10 ms, or 50 ms for a large one, and every
half-closed write would wait for the frontier, and fail while a replica is failing. That is implementable, but fails two consecutive netcat calls without
any fault, against [P4](../../docs/guarantees.md). For two paused nodes, it would refuse every half-closed write that a loaded node reads 10 ms late.

Exact receive times (`SO_TIMESTAMPING`) would separate A and B for small commands, down to the difference between the nodes' clocks. Netty does not
expose them, and this was not built.
