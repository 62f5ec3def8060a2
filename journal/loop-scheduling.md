# Keeping the load through a heal

*Problem.* At 500,000 ops/s on one host, throughput fell to 60% for two to three seconds after the main job's heal. At the [full size](time-at-full-size.md) it fell to a quarter.

The job is `workloads/main-job.yaml` with half of its keys, an outage of 24 s, `--warm-up 20` and `--max-operations 262144`, on 32 virtual cores. The **worst second** is the lowest throughput in the 12 s after the heal, as a share of the offered rate.
A temporary patch recorded each node's loop and each client's links twice a second.

## What the traces showed

1. **Catch-ups took the survivors' loops.** Tasks had 5 ms of an iteration and requests 1 ms, so the busiest survivor fell from 135,000 to 14,000 requests a second.
2. **One shed request cut a client's concurrency limit** to the requests then in flight, often 100 to 300, and it grew by only 1/16 for a second.
3. **Clients sent a cold node its full load at once.** Its replies were 200 to 700 ms late on average. Routing used the least delay of a window, which stayed near zero.
4. **Writes to shards with one survivor were retried everywhere.** They are 2% of the load. For two seconds they raised a survivor's writes from 21,000 to 38,000 a second, and their refusals took up to 40% of a cold node's loop.
5. **The survivors [were capped](bugs/returning_followers_cap_survivor.md)** for 0.35 s in two of three traced runs.
6. **The first gap discarded the survivors' compiled request path,** in about 60 deoptimizations within a second, nearly all for branches that the training had not taken.
7. **The host is nearly full.** Its threads take 10 cores in the outage and 25 to 31 in the heal, 8 of them for the returning nodes' compilers. Every function of a survivor then takes about 1.6 times as long, probably because virtual cores share physical ones.

## Changes

| change | rule |
| --- | --- |
| `RequestScheduler` | While requests wait, they get as long as the rest of the iteration took, from 1 to 6 ms. Tasks, which replicate, may take twice that |
| `BackgroundTasks` | Every page of a cursor or a range file waits until no request does, with a minimum of 1/16 of the loop, which [rises for an old backlog](bugs/convergence_under_saturation.md). That covers the sources of catch-ups and copies, backups, exports and comparisons |
| `RecordListings` | All catch-ups share one walk of the row cache, in at most 16 MiB of heap |
| `ConcurrencyLimit`, `MedianDelay` | A restarted node begins with 64 requests in flight. The limit doubles in each round trip while replies are under 25 ms late. Routing uses the median delay |
| `WriteProbes` | A client with a backlog sends 80 writes a second to a shard that lacks a follower. Each success raises that rate |
| JVM options | No branch profiles, and two compiler threads instead of three |

The rule for background work does not cover a transfer's receiver, or the entries that a source sends first. Both count as replication. A feed's page is a client request, and purges run on the store's threads.

## Gains

**The changes were measured cumulatively, not each alone.** Identical runs differ by 15 points, so only the rows with several runs show anything. Other jobs shared the host in the rows marked *.

| at 500,000 ops/s, each row with those above | worst second, % | convergence, s |
| --- | --- | --- |
| none* | 61, 60 | 6.3, 6.8 |
| the requests' share, and background tasks with 1/8* | 57, 86 | 7.3, 7.8 |
| no cap of the survivors, and [cheaper gap checks](outage-cpu-cost.md)* | 78, 81 | 11.2, 12.2 |
| the client's changes* | 75, 87, 85, 73, 89, 88 | 7.1 to 12.1 |
| two compiler threads* | 91, 72, 91, 89, 84 | 4.9 to 7.1 |
| no branch profiles*, alternating with the last three above | 91, 97, 91 | 5.4, 7.1 |
| the same on an idle, slower host | 86, 82, 87, 85, 88 | 6.8 to 8.6 |
| waiting writes released gradually | 90; 81 with 4.6% steal | 7.5, 7.1 |
| a minimum of 1/16 | 96, 92 | 7.9, 7.7 |
| the shared walk (87ddb0fc) | 92; 81* | 9.2; 5.8 |

Five of the runs with the client's changes, and those of the row above them, had all threads in one scheduling group. At the full size the shared walk fell from 8% to 2% of a survivor's loop, with no gain in the worst second.

| alternating with e2abbf06, on an idle host | worst second, % | e2abbf06 |
| --- | --- | --- |
| 400,000 ops/s, 87ddb0fc | 94, 93, 94 | 77, 77, 62 |
| 500,000 ops/s, before the last three rows | 86, 82, 87 | 59, 59, 58 |
| 500,000 ops/s, 87ddb0fc | 92; then 39 and 51 with 25 and 16% steal | 57, 62; then 19 with 34% steal |

None of these had a violation. The new code had avoidable refusals only in the runs with steal, 86,591 and 8; e2abbf06 had 14,720 in one run without steal, and 1.2 million with it.

At 400,000 ops/s the worst second is the third, which precedes the release of the waiting writes. Those are 2 of its 6 missing points; the rest is not traced at that rate.

**Costs.** At 500,000 ops/s convergence takes 7 to 9 s instead of 6.5 to 7. Without branch profiles the loops take 3 to 6% more CPU time, and the full size gained nothing from that in one run; commit d4e1f388 has the other options.
Operations per CPU second are within the old range at 400,000 and 500,000 ops/s, and were not measured at 48,000. A paced write can lose a second of its timeout.
Under a closed loop that saturates three nodes of one core each, an independent tester (a model) found the replicas [still different after 47 and 57 s](bugs/convergence_under_saturation.md).

## The limit

One run each, on an idle host, before the last three changes. The histories were not checked. The CPU time of an operation would allow about 1.4 million a second on 32 cores.

| load | outage | worst second after the heal | refusals for overload |
| --- | --- | --- | --- |
| 600,000 ops/s | carried | 68%; the backlog is gone 10 s after the heal | 0 |
| 800,000 | 740,000 to 820,000, with a p99 of 2 s; two loops are 99% busy | 54%; 15 s | 144,000 |
| 400,000, with 1,200,000 for 8 s of the outage | levels off at 790,000 to 930,000. The generator's own backlog then takes 7 s | 88% | 1,930 |
| two nodes a site, 500,000 | carried | **32%**; over 16 s | 48 |
| two nodes a site, 700,000 | carried | **42%**; over 16 s | 13,465 |
| 16 cores, 300,000 | carried | 83%; 9 s | 0 |
| 16 cores, 400,000 | carried | **36%**; 14 s | 1,455 |

The outage is limited by the loops of the nearest survivors, at 0.6 of the hardware's limit. The heal is limited by the host: in the bold runs 17 to 47 threads waited for a CPU.
The generator then starves, because the kernel gives all of its threads the weight of one node. With one scheduling group and compilers at nice 19, the first and last of those runs had 76 and 69%.
That gained nothing with one node a site on 32 cores, so `bench` is unchanged.

## What failed

| attempt | result |
| --- | --- |
| a request budget of up to 20 ms | At the full size, iterations outlasted a tick, and nodes changed routes 1,000 times a second. Those runs also had a slow sort, so the cause is not isolated |
| one probing write for each shard, at any load | Writes beside a disk of 0.9 to 1.3 s timed out (`LaggardTest`) |
| a status from any tick that starts 100 ms after the last one | It passed `LateTickTest`, but changed the timing of healthy nodes, and three scripted simulator tests failed. Only a commit that outlasts two ticks now has that effect |
| compilers at nice 19 | 87, 36 and 86%: no gain |
| separate CPUs for the generator | With eight, it chose too few threads. With the nodes on 22 CPUs, 75% |

Not tried: deferring a catch-up's first message as background work. It takes about 0.15 s of each survivor's worst second, but the receiver would abandon a transfer that waits for the minimum share.
