# The latency of multi-gets, scans, TLS and the Redis port

**Problem.** These should meet the main job's latency budget on its topology at half its rate, 24,000 operations a second. That is shown only for scans and TLS in a healthy cluster.

## Node processes

One run each, with 12 healthy sites on one shared machine, and the data on tmpfs.

| load | inside the budget |
| --- | --- |
| scans, on 10 cores | 99.6% |
| `--secure`, on 10 cores | 99.8% |
| `scans-and-multi-gets.yaml` with `multi_get: 25`, on 10 cores, under a profiler | 92 to 95%. The nodes took 3.1 cores, and the generator 2.3 |
| `SESSION RUN` from Jedis at eu1 and ap1 only, 2,000 a second each, without a preload, at a load average of 117 to 140 | local `GET` 76%, remote `GET` 87%, `SET` 92%, `DEL` 81%. At p99, `GET` and `SET` exceeded it by 15 to 17 ms, and `DEL` by 149 ms |
| Redis without tokens | not run |

The machine's load may explain the Redis misses, apart from those of `DEL`, which reads before it writes. Without tokens, writes cannot meet the budget at this rate: a site's
past holds 32 pending dots, and 300 writes a second need about 135. The others [wait for the frontier](redis-site-session.md#what-the-past-is). A higher limit was not tried; every
request and every entry of the site would carry those dots.

## A wrong guess about multi-gets

The guess was that 25 skewed keys often need a second round. In the simulator, with 2,000 multi-gets and 480 writes a second on Zipf keys, they do not:

| phase | multi-gets over 10 ms above the round trip of the farthest key |
| --- | --- |
| healthy | 2 of 23,745 |
| first 3 s of the outage of two groups | 15% |
| its next 9 s | 0.2 to 0.5% |

The misses on node processes therefore come from the hosts. One candidate is the 3 ms for which a node defers values to a distant client: a multi-get waits for the longest of them,
within an allowance of 10 ms. Exempting replies with a `validUntil` is not measured.
