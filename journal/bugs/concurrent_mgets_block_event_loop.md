# Hundreds of concurrent large `MGET`s delayed every other connection

- **Found by:** an independent tester (a model).
- **How it showed:** 400 connections each sent one `MGET` of 4,096 keys. A `PING` on another took 2.3 to 2.8 s. One `SESSION RUN` of 32,000 `INFO`s, and 300 `DEL`s of a wide hash, had the same effect.
- **Causes:**
  1. Each connection had one turn in a FIFO queue, and such a turn takes about 10 ms.
  2. The later steps of a command were tasks of the loop, ahead of the log's completions. Netty checked their budget after every 64.
  3. `SessionRun` and the delivery of the node's own replies never yielded.
  4. A node [accepted one connection in each iteration](one_accept_per_iteration.md), which hid the first fix in two of three early runs.
- **Fix:** Ordinary turns, the starts of commands with over 64 arguments, and the steps of commands that hold over 18 KiB have a queue each, with equal shares of the time (`TurnQueues`).
  A `SESSION RUN` yields after 64 arguments, a delivery after 2 ms, and the task budget is checked after each task.
- **Not built:** ordering all turns by the time that each connection has used. New connections have no history, and it would change the path of every native request.
- **Tests:** `LargeCommandTest`, `TurnQueuesTest`.
- **Cost:** A large command takes one more turn. Long `SESSION RUN`s now overlap, so of 50 with 20,000 commands each, 31 got `OVERLOADED` with a heap of 1 GiB.

## Figures

The slowest reply, in ms, on three other connections to a node with one CPU. Each cell is one run on a host that other jobs overloaded.

| concurrent commands | `PING` before | after | `GET` before | after | `SET` before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 400 `MGET`s of 4,096 keys, 11 runs after | 3,624 | 84 to 151 | 3,581 | 90 to 207 | 3,374 | 281 to 442 |
| the same in `SESSION RUN` | 3,794 | 25 | 3,184 | 25 | 2,281 | 84 |
| 400 `HMGET`s of 4,096 fields | 3,458 | 33 | 3,392 | 71 | 3,465 | 123 |
| 200 `EXISTS` of 1,024 keys | 687 | 240 | 685 | 240 | 752 | 243 |
| 100 `MSET`s of 1,024 keys | 1,224 | 57 | 1,224 | 52 | 1,127 | 266 |
| 100 `DEL`s of 1,024 keys | 168 | 207 | 168 | 233 | 235 | 328 |
| a `SESSION RUN` of 32,000 `INFO`s | 1,869 | 239 | 1,875 | 240 | 1,898 | 287 |
| 200 `HSET`s of 4,096 fields | 3,501 | 502 | 4,410 | 595 | 4,470 | 1,070 |
| 200 `HDEL`s of 4,096 fields | 7,408 | 509 | 8,014 | 671 | 8,491 | 1,166 |
| 300 `HGETALL`s of a hash with 4,096 fields and a key of 900 bytes | 500 | 611 | 1,514 | 1,140 | 2,268 | 1,928 |
| 300 `DEL`s of that hash | 221 | 241 | 355 | 426 | 971 | 2,099 |

The `MGET` row is from a node that had just started, and whose compilers shared its CPU.

Commands a second at one such node, in alternating runs on that host. They show no difference beyond their spread. The first `SET` runs of two columns timed out.

| | before | after | 0.4.0 |
| --- | --- | --- | --- |
| `GET` | 42,426, 44,365 | 67,980, 60,132 | 61,199, 66,711 |
| `GET`, 16 in a pipeline | 189,633, 198,675 | 205,902, 179,856 | 197,238, 198,412 |
| `GET` of 100 KB | 15,355, 13,445 | 8,290, 14,285 | 11,235, 11,661 |
| `SET` | 1,281 | 1,338 | 1,290, 1,557 |
| `SET` of 100 KB | 345, 290 | 299, 375 | 341, 281 |
| `MGET` of 10 keys | 25,125, 22,556 | 25,929, 23,790 | 24,096, 31,347 |
| `MGET` of 100 keys | 8,561, 11,111 | 8,771, 11,185 | 11,737, 11,494 |
| `MGET` of 4,096 keys | 88, 82 | 84, 97 | 80, 103 |

## What remains

- One step is not divided. A multi-get of 4,096 keys holds the loop for about 10 ms.
- The last two rows gained nothing. By reading, their pages arrive as tasks of the store, in one FIFO queue with the log's completions.
- The native port's large requests were not measured, and count as ordinary turns.

No test shows these, since each is a time.

**A bug in the fix,** found by an independent tester (a model): each wait for a large command's turn restarted the stall timeout, so a command that arrived slowly kept its memory without a limit.
That wait is now only left out of the time (`LargeCommandTest.closesAConnectionWhoseLargeCommandIsIncompleteAtTheStallTimeout`, which fails without it).

**A second one,** by the same tester: each large command inside `MULTI` waited a round of large turns, so a block that had fully arrived was closed at the stall timeout. Those commands are now queued at once (the same class's test with `followsBlock`).
