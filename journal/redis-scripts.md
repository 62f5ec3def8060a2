# Lua scripts, and the counts of HSET

## Problem

Redis libraries build locks and rate limiters on `EVAL`. If it is refused, django-redis falls back to `GET` and `SET`, and loses increments without an error.

## The interpreter

| option | result |
| --- | --- |
| LuaJ | Pure Java, but unmaintained, and its memory cannot be bounded |
| LuaJava's Java API | It does not let the caller choose the allocator |
| **the Lua 5.1 library that LuaJava builds, through the foreign function API** | Chosen. It is the language version of Redis, and a counting allocator bounds the memory |

Each run has a new state, so no script can affect another.

## Isolation

Release 0.4.0 ran the library inside the node. No hook interrupts a library function, so wrappers bounded the cost of patterns and counts in advance. Testers got around them in four ways,
two of which aborted the node, and they refused ordinary patterns.

| option | result |
| --- | --- |
| more wrappers | Rejected: each closes one function, and none helps against a defect of the interpreter |
| a process for each script | Rejected: a JVM starts in 0.4 s |
| one process for all users | Rejected: a script that exploits the interpreter would see other users' later scripts |
| a process for each of the last 8 users | Built first. With 9 active users each script started a JVM: 3.5 scripts a second instead of 182 |
| a seccomp filter | Not built: it needs a table of system calls for each architecture. `RLIMIT_NOFILE` of 0 needs none. It does not stop signals to the node, or `ptrace` where the kernel allows that |
| **a child JVM for each user, killed at a limit** | Chosen. Active users beyond 8 share one. The node bounds and validates all that it reads from the pipe |

Lua 5.1 has no emergency collection, and its incremental collector takes one step for each allocation, however large. The worker therefore collects fully whenever the heap has grown by half, and exits at 64 MiB.

`redis-benchmark` on three sites without WAN delay, three alternating runs, at a load of 73 to 89 on 32 cores:

| | 0.4.0 | child process |
| --- | --- | --- |
| first script of a node | 156 to 231 ms | 599 to 687 ms |
| `return 1`, 20 clients | 1,505 to 1,922 a second | 844 to 1,111 |
| a rate limiter, random keys, 50 clients | 353 to 414 | 328 to 402 |
| 200 `HGET` calls, 10 clients | 221 to 302 | 173 to 216 |
| resident memory of the child | | 61 MB |

## Where it runs

| option | result |
| --- | --- |
| at the key's leader, as a step of a transaction | One round for any number of scripts, but the deterministic protocol thread would run users' code for up to 1 s. Not built |
| **at the Redis port: read, run, and commit if the partition is unchanged** | Chosen. It needs no new message or format. A node queues the scripts of one key, since all but one would be repeated |

`redis-benchmark` with 50 clients in the site's session, on three sites without WAN delay, at a load of about 100:

| | commands a second |
| --- | --- |
| `INCR`, random keys | 447 |
| a rate limiter's script, random keys | 371 to 391 |
| that script on one key | 107 |

## HSET and HDEL

| option | result |
| --- | --- |
| a transaction | Exact among concurrent clients too, but a plain write would need all replicas but one |
| **a read in a copy of the session, before the write** | Chosen. The write gains no dependency, and does not fail with the read. `HSET` made 1,233 to 1,266 commands a second in the same setup, and `HMSET`, which does not read, 1,155 to 1,301. At a site without a replica it costs a round trip, by reasoning |

## INFO

redis_exporter 1.45 reports `redis_up 1` and 29 metrics; before, it had 10. It logs that `LATENCY` is unknown. There are no key counts, which would need a scan.
