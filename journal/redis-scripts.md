# Lua scripts, and the counts of HSET

## Problem

Redis libraries build locks and rate limiters on `EVAL`. If it is refused, django-redis falls back to `GET` and `SET`, and loses increments without an error.

## The interpreter

| option | result |
| --- | --- |
| LuaJ | Pure Java, but unmaintained, and its memory cannot be bounded |
| LuaJava's Java API | It does not let the caller choose the allocator |
| **the Lua 5.1 library that LuaJava builds, through the foreign function API** | Chosen. It is the language version of Redis, and a counting allocator bounds the memory |

A Lua error is a `longjmp`, which must not cross a Java frame. Callbacks therefore return errors as values, and the memory limit applies only while Lua code runs.
No hook interrupts a library function, so the cost of a pattern is bounded before it runs. Each run has a new state, so no script can affect another.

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
