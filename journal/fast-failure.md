# Failing hopeless requests fast, and what an idle client costs

## Problem

A write with one surviving replica waited 2 s for another to return, and a read that every survivor refused was retried
for 5 s. The session's next request waited behind it. The wait existed because a client could not tell a restarting
node from a dead one ([client-failure-detection.md](client-failure-detection.md)).

## Runs

`two-group-outage` and `two-group-partition` with `--rate 6000 --key-scale 0.1 --users 20000 --heap 512m`. These are single
runs on a shared 32-core host with a load average of 34 to 89, so restarts were slow. Failures are those that
started from 3 s after the fault until the heal.

| version | workload | failure p50 / max | avoidable refusals | rebind p99 |
| --- | --- | --- | --- | --- |
| 305a098 | partition | 2,052 / 2,103 ms | 0 | 1,098 ms |
| count the wait from the replica's failure, not from the request | outage | 4 / 245 ms | **369** | 561 ms |
| and a starting node answers `RECOVERING` at once | outage | 3 / 240 ms | 0 | 537 ms |
| the same | partition | 3 / 239 ms | 0 | **1,360 ms** |
| and links in their handshake do not delay the detection of a partition | partition | 2 / 239 ms | 0 | 979 ms |

All 369 refusals came 3 to 8 s after the heal. No rule in the client can avoid them, because a process that has not
opened its port looks dead. `StartupResponder` supplies the missing evidence.

## Decisions

- **The survivor is still asked**, unless it is more than 200 ms away and the client's own probes confirm that all others
  are down. It may reach a replica that the client and its site cannot.
- **A refusal says whether it is imminent.** `REPLICA_BEHIND` alone can mean a write that arrives in 50 ms or after the heal.
- **A node that may have just started proves no outage.** After a restart of all replicas, a new client took their first
  `ISOLATED` refusals as lasting. The first fix made a node answer `RECOVERING` for three failure timeouts after its start,
  which missed a recovery that takes longer, and repeated the client's rule for returning nodes. That rule now also applies for 3 s
  after any `RECOVERING`, and after a first contact with an unavailable node. A new client of an isolated site waits that long once.
- **The 250 ms are not reached where a refusal must travel further.** Each surviving replica of a read is asked, in turn.
- **A rebind shares connections only without WAN emulation.** An emulating node delays and drops a connection by the site
  in its hello. Moving a connection to another site was rejected on paper: a gradual return uses two sites at once.
- **The bound site is pinged once in 100 operations**, and twice a minute when idle. At 10 pings a second, 30,000 processes
  would add 7.5% to 4 million requests a second. The idle timeout stays at 120 s, because each reconnect costs a handshake.
- **A running client does not adopt a restored cluster**, although a new client would. It cannot tell one from a foreign
  cluster at a seed's address.

## What the audit's durations showed

The audit counts each unavoidable refusal by its duration. These are single runs of 12 nodes on 8 cores, with different seeds before and after.

| request | before | change | after |
| --- | --- | --- | --- |
| all replicas up, but behind failed links | 120 of 120 took 5 s | a timed-out connection to a live node counts as a failure | 11 of 7,086 over 250 ms |
| write with one survivor, partly with stalled or full disks | 651 of 1,661 over 250 ms | after the survivor's refusal, skip replicas that report themselves unavailable | 91 of 681 |
| read of a stranded write | each survivor asked twice, in turn | a current replica says that a last resort would fail too, and all survivors are asked at once | one round trip in the simulator; no real run met one |

- Counting refused connections to a live node as a failure too broke the test of two nodes that exchange addresses. Only a timeout counts.
- Of the 91 slow writes, 70 still ended with a stalled replica's refusal. Why they reached it is not known.
- Refusals of 2 to 4 s remain in rolling outages. The probable cause is the wait of 3 s for a replica that has just returned.
- Forwarding through another node would serve the first kind. It needs a peer message, a bounded table of requests, and a rule for
  keyspaces that exclude regions. It [was built later](request-forwarding.md).
