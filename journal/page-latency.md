# The latency of multi-gets, scans, TLS and the Redis port

**Problem.** These should meet the main job's latency budget on its topology at half its rate, 24,000 operations a second. In a healthy cluster, scans, TLS and Redis with tokens do.
Multi-gets and writes without a token do not. None was measured through the outage: on the 8 cores that were free, five restarts starve all nodes for 10 s.

## Node processes

One run each. The 12 healthy nodes and the generator had 8 cores of a busy machine to themselves, with a quarter of the keys and the data on tmpfs, so no figure includes a disk's sync.
`bench` found no violation. `RedisLatencyBenchmark` sends the main job's mix on pooled Jedis connections, and checks only that each value belongs to its key.

| load | inside the budget | cores of the nodes |
| --- | --- | --- |
| scans with `--secure` | 99.1%. On 10 cores, earlier code had 99.6% for scans and 99.8% for TLS | 2.8 |
| `scans-and-multi-gets.yaml` with `multi_get: 25` | 95.7%, and 97 to 99% in each of the last 18 of 32 seconds. A later run, with the short scheduler slices, had 94.6% | 3.1 |
| `SESSION RUN`, from second 8 of the port's first use | 91 to 92% | 4.5 |
| the same, from second 28 | local `GET` 99.5%, remote `GET` 99.7%, `SET` 99.6%, `DEL` 94% | 2.8 |
| no token | local `GET` 99.4%, remote `GET` 99.6%; **no `SET` or `DEL`**, whose median was 411 ms late | 3.5 |

The first figures for tokens, 76 to 92%, were blamed on an overloaded host. They match those of a port that has just come into use, and whose code is probably still being compiled: the ahead-of-time cache's training run sends no Redis command.
`DEL` reads before it writes, so one of a remote key takes a second round trip, which the budget of a write does not have.

## Writes without a token

A site's past holds 32 pending dots, and 300 writes a second need about 135. The others [wait for the frontier](redis-site-session.md#what-the-past-is).

| `SiteCommands.MAX_PENDING_DOTS` | `SET` inside the budget | its median, relative to the budget | local `GET` | cores |
| --- | --- | --- | --- | --- |
| **32** | 0% | +411 ms | 99.4% | 3.5 |
| 192 | 65% | -1 ms | 98.5% | 4.3 |

The higher limit was not adopted. Every command of the site carries those dots, which cost 30 µs for each, against under 2 µs for a whole pipelined read. It would also leave 64 of a write's 256 dots
for unreachable ones, and helps only up to about 400 writes a second for a whole site. A third of the writes still miss, probably by the log batch that confirms the past.
Sending a read only the dots of its key would remove the reads' cost. That changes the session's rules, and was not built.

## Multi-gets

| guess | result |
| --- | --- |
| 25 skewed keys often need a second round | In the simulator, with 2,000 multi-gets and 480 writes a second on Zipf keys, 2 of 23,745 took over 10 ms more than the farthest key. In the first 3 s of an outage 15% did, and then 0.2 to 0.5%. **The simulator misled:** on healthy nodes, 4 to 5% needed another round, and 28% on overloaded ones |
| a node defers values to a distant client for 3 ms, and a multi-get waits for the longest | With that deferral switched every 4 s, 300 remote reads a second missed with it and 232 without, of 12,400. Local reads, which it does not affect, differed as much (228 and 165), so it stays |

Of the remote reads of that healthy run, 3.5% missed, so second rounds probably explain them. Why the simulator has fewer was not traced.
The local reads that miss, gets and scans, follow the generator's delays. A first round that takes no version above the frontier is the next thing to try.
