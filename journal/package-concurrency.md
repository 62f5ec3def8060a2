# Concurrency in the Python and Node packages

## Problem

Three bugs had one cause: work that belongs to a session or a node was done by each command, without a bound. Each command merged the session's tokens, probed the node, and wrote itself
behind whatever a connection held. See `worker_pool_overloads_session`, `hot_key_fails_other_users` and `burst_collapses_node_package` in bugs/.

## Rule

A command has one deadline. A merge or compaction runs once at a time, a node selection is shared for 250 ms, and a command waits for them only until that deadline.
A command needs only the tokens that
existed when it began, so it sends the result of the first merge that began after it, and never chases newer tokens. In Node, a call is written to an idle connection, or beside calls of its kind.

## Options for connections

Only the last was built; the others were rejected by reasoning.

- Avoid a connection whose oldest call is late. A call still lands behind one that is not late yet.
- One connection for each call, with a limit. Enough scripts on one key take them all, and a burst gets only one write per connection and round trip.
- One connection for each call, up to 256, with two exceptions: calls of one command and key share 8 connections, and a full pool sends batches of one command name.

## Measurements

Three node processes with round trips of 30 to 150 ms, on 8 shared cores at a host load of 49 to 66. Times are those of a whole Node.js process.

| workload | before | after |
| --- | --- | --- |
| 500 `SET`s in bursts of 10, three alternating runs | 2.4 to 2.6 s | 2.3 to 2.5 s |
| 3,000 in bursts of 100, likewise | 2.0 to 2.1 s | 2.2 to 2.5 s |
| 10,000 in bursts of 5,000, likewise | 1.7 to 2.0 s | 1.9 to 2.1 s |
| one burst of 30,000 | 15 s, all failed | 3.2 and 4.2 s, none failed |
| one burst of 100,000 | not run | 11 s; 65,569 succeeded, the rest were `OVERLOADED` |
| 6,000 by 50 workers of one session, one run | 14 s | 17 s |
| 6,000 by 1,500 workers of one session | 60 s, half failed (the tester's run) | 2.5 s, none failed |
| median `GET` beside 200 scripts on one key | 4.9 s (the tester's run) | 4 ms; beside 2,000 scripts, 3 ms |

The first version stalled the event loop for up to 3.6 s in a test with faults and seven clients, and the stalls failed probes, which opened further connections. `createClient` of node-redis builds a class
whenever its options differ from the last call's: 60 ms for alternating URLs, against 0.1 ms for `duplicate`. With `duplicate`, 300 users completed 108,090 commands in 45 s through a kill and a partition,
with no stall above 0.4 s. The table was measured before that change.

## Costs

- A process opens up to 256 connections to a node in place of 32, which makes the first burst slower.
- Workers of one session wait for merges.
- Above 256 busy connections, a command can still wait for one, and behind 15 commands of its name.
