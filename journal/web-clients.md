# Sessions for web applications

## Problem

Only Java applications could move a session to another site, and the Java client did not start under Spring Boot 3.5, which pins Netty 4.1. A Redis library that repeats a command after a timeout makes a new write,
and the first attempt may still arrive from a proxy. The [contact time](redis-contact-time.md) cannot see that.

## The time of a write

| option | result |
| --- | --- |
| a sequence number for each session | No node keeps state for a session |
| the client's wall clock | A wrong clock would win or lose against everyone |
| the client chooses the timestamp, and each node a random id | The first design. A repeated `SET 100` then overwrites an `INCR` between its attempts whenever its id is the higher, because a result keeps the timestamp and id of its base |
| the attempt's number in the id | The repeat then always overwrites that `INCR` |
| **a hash of the puts as the id, and the time to live from the same time** | Chosen. Every attempt has one version and one expiry |

A transaction's result cannot be backdated.

| option | result |
| --- | --- |
| a receipt for each | Exactly once, but a hot counter would keep a row for each increment in its partition, which is limited to 10,000 for a whole read |
| require that the key is unchanged since the call's time | Concurrent transactions on a hot key would refuse each other |
| carry the time of an unanswered call in the token | The library cannot sign it, and a forged cookie would make the node wait |
| **unchanged since 0.5 s after the call's time; never repeated** | Chosen. The library reports an indeterminate error no sooner than 1 s after that time, so any later write is above the bound |

A call that is repeated has one command. A later one would have the version of its first attempt, with other dependencies.

An indeterminate plain write that appears late can still replace the result of a later transaction, as in the Java client. [repeated-calls.md](repeated-calls.md) has the source of the time, and the counts of a repetition.

## Connections

node-redis answers in order, so on one shared connection a read that waits 5 s for an unavailable key would stall all users. The package opens up to 32. That costs throughput when all is well.
Three alternating runs on loopback, with three nodes and no WAN delay, on a shared host at a load of 80 to 100; "plain" is `SESSION RUN` on one connection:

| | package | plain |
| --- | --- | --- |
| Node, 200 users, gets a second | 29,700 to 39,400 | 78,800 to 106,600 |
| Node, 200 users, puts a second | 13,000 to 14,900 | 15,100 to 18,600 |
| Node, one user, median get of 200 B | 0.07 to 0.11 ms | 0.05 to 0.06 ms |
| Python, median get of 200 B | 0.09 to 0.11 ms | 0.07 to 0.08 ms |
| Python, median get of 200 KB | 0.32 to 0.48 ms | 0.35 to 0.40 ms |
| Python, median put of 200 B | 2.3 to 3.1 ms | 2.5 to 3.3 ms |

## Shading

The server shares the client's transport, so it needs Netty's own types. A separate shaded module would have changed what `-pl client -am install` installs. The main jar is therefore shaded, and the
other modules use the classifier `unshaded`. The servlet API is not on a node's class path, which broke the load generator's preloading of all client classes.

## The slowest request when a site fails

`testing/libraries/run` sends a buyer's requests through a shop in each language while its site fails. These are the slowest requests in each of three runs, with three sites on a heavily loaded host:

| fault | WSGI | Express | Spring Boot |
| --- | --- | --- | --- |
| power loss | 1.1 s | 1.2 to 1.4 s | 0.2 to 0.4 s |
| partition | 0.4 to 1.7 s | 0.4 to 2.1 s | 1.4 to 2.8 s |
