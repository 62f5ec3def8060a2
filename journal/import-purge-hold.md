# Imports that lose to later writes

## Problem

An import sent ordinary puts, each with the time of its sending. Under live traffic it reverted 9,005 of 19,182 acknowledged puts
and restored 1,503 of 3,197 deleted keys. `backup restore --resume` did the same with any backup. Four sessions, each limited to
256 dots, also bounded it to about 20,000 records a second.

Versions from before the start fix the puts. For deletes, the tombstones must outlive the import, and nodes refuse a version older
than 30 s precisely so that they may purge them.

## Where the hold lives

Only the last option was built.

| option | why not |
| --- | --- |
| in the cluster map | an import would need a majority of the control plane and admin rights, and would fail a running backup |
| an entry in each shard's stream | a shard that is unwritable at the start gets none; transfers, splits and checkpoints must all carry it |
| per shard, by limiting the reported settled position | moves wait for that position too, and a replica that loses its disk forgets what it reported |
| per node, spread with the statuses between peers | chosen: new, wiped and returning nodes learn it with no further rule |

A node that learns a hold late must know whether some replica has already purged past it. So replicas now report their horizons
and purge only up to the lowest. One replica's horizon then bounds all purges of the shard. An origin writes an old version only
if it and a peer in another group both have the hold and a lower horizon.

The hold also carries the import's name, timestamp and finished parts. The cluster, not a local file, thus decides the versions of
a resumed run, and knows which backup it has restored. The local progress file can be lost at no cost but time.

## What the first sketch missed

- **Ending the hold does not release the horizon.** An imported write may still be unsettled, and would bring back a key whose
  tombstone is purged first. The hold lasts until all replicas have settled past the end.
- Catch-up ignored transferred rows whose *version* was older than the receiver's watermarks minus the age, which is every
  imported row. It now looks at the position too.
- Anti-entropy compared the rows below the purge horizon, which a hold stops. It now uses the position that the horizon would have.
- One version for all records loses "the last line wins", and lets replicas keep different values under one version. The version
  therefore encodes the line's position in the file, and a checksum.

Removing any of seven such rules fails `PurgeHoldTest`. No test isolates the bound on a write's position by the peer's last status.

## Speed

`bin/bench-import`: 12 sites with WAN delays on one 32-core machine.

| design | records a second | writes repeated |
| --- | --- | --- |
| 305a098, 400,000 records, idle machine, three runs | 17,900 to 19,800 | |
| no sessions, up to 98,304 items in flight; 4 million records, busy machine | 106,000 | 11.5%, with no interruption |
| without hedges; 6 million, ten kills, busy machine | 75,000 | 18.1% |
| a resumed run reads what was in flight; 8 million, no kill, idle machine, three runs | 170,000 to 190,000 | 1.3 to 2.8% |
| up to 262,144 in flight; 6 million, ten kills, load average 60 to 80 | 44,000 | 3.3% |
| the same; 8 million, no kill, load average 20 to 40 | 167,000 | 5.6% |

Every kill repeated a whole window, and 200,000 records a second over these round trips need about 80,000 in flight. A smaller
window would have met the goal for repeats at the cost of the one for speed. Reading an item costs one replica a lookup, where
writing it costs three or four a log write, so a resumed run reads the blocks in doubt first.

The idle runs wrote 190,000 to 255,000 records a second after the check and the ramp-up, which take about 7 s. That matches the
window divided by the longest round trip, which is why the window was widened. The last run reached 298,000 in its best
5 s.

## Repeated writes

With the wider window, 493b136 wrote 228,902 records a second on an idle machine, but repeated 6.39% with no interruption.
Temporary counters in the client, on 1ba6f79, classified every further attempt. Each row is one run of 8 million records, in this
order on one idle machine.

| variant | records a second | repeated | hedges | attempts on a closed connection | shed attempts |
| --- | --- | --- | --- | --- | --- |
| unchanged | 219,309 | 7.44% | 614,153 | 5,610 | 81,457 |
| no hedge at a silent node (chosen) | 349,160 | 0.00% | 0 | 0 | 1,269 |
| window of 147,456 instead of 262,144 | 266,815 | 0.21% | 16,961 | 0 | 0 |

"Without hedges" above was only half true. The client still hedged at a *silent* node, outside the hedge budget, and a node is
silent 10 ms after a reply is due. A short pause thus repeated the overdue writes in flight there: 68% of the hedges came in the
first 100 ms of a silence, and 99.7% in the first 500 ms. A narrower window leaves that cause, and limits the rate.

An imported write now waits until its attempt fails. If a node dies without closing its connections, that takes up to 2 s.

Wrong guesses:

- The script miscounts, or counts shed attempts. The metric rises only when a write is appended, after all refusals.
- Writes abort or time out in long queues. There was no `WRITE_ABORTED` and no `TIMEOUT`, and `BulkLoader` retried nothing.
- Without hedges, no pause under 2 s repeats a write. The first version of the test disproved it: when the bound site is silent
  for 500 ms, the client rebinds and sends those attempts again. That is its failover, and was kept.

The final code (5be2b2f, measured on top of 50b3a3a), in this order on another idle machine; every export matched:

| interruptions | records a second | repeated |
| --- | --- | --- |
| 0 | 235,708 | 0.00% |
| 10 | 136,712 | 0.00% |
| 0 | 323,830 | 0.00% |

On both machines the first run was slow, and its virtual CPUs waited 23 to 36 s for the host, against 1 to 6 s later. The step from
219,309 to 349,160 is therefore not the gain of this change. The comparable pair is the two first runs, 219,309 and 235,708.

## Restoring lost shards

Items keep their versions there, so that surviving data wins. Those at or below the shard's horizon are left out: a survivor has
them, or has purged their delete. That argument fails for a key range that is damaged on every replica. Writing such items just
above the horizon would overwrite intact, newer rows below it, so the command leaves those shards alone.

## A horizon is not a permission

Seed 20427110 purged a delete while an older imported write was unsettled. One replica's horizon had passed the import before the
hold arrived, and both others adopted that horizon in repairs. A rebuild does the same. The horizon had two meanings: purges may
have happened up to it, and purges are allowed up to it.

| option | why not, or why |
| --- | --- |
| limit the adopted horizon by the node's holds | A wiped or rolled-back replica would report a horizon below real purges, and admit an import behind them |
| adopt a horizon only in a rebuild | Two rebuilds in turn fail in the same way |
| horizons keep the first meaning, and each replica's reported holds limit purges directly | Chosen: no new field. Both variants of the new test in `PurgeHoldTest` fail without it |

## Details: Import

| event | what happens |
| --- | --- |
| the command is killed | Run it again, and it continues. It checks the whole file again, reads the items that were in flight, and writes only the missing ones |
| some shards are not writable | It completes the others, retries for `--retry-seconds` (60), and then exits with status 1 and names them. Run it again later |
| two replicas of a shard are unreachable | Its items with a sort key wait for them, as for an unwritable shard, if a Redis `DEL` there may have missed the import: they failed between about 3 s before the import began and 1 s after it wrote to the keyspace, or they may be on the working other side of a partition that began by then. They also wait at a node that has learned of the import since they failed |
| a shard is [lost](../docs/operations.md#a-shard-is-lost), or two replicas run without their volumes | Its items with a sort key wait until that has ended, because the shard cannot exclude a `DEL` of their partition |
| it began on both sides of a partition | It continues at the earlier start. It reads the keys that its file has more than once, and needs the read right for those |
| its machine is lost | Run it with the same file on another. It writes all items again, at the same versions |
| the file has changed, if only in the order of its lines | It refuses to continue, on any machine: the cluster keeps a digest of the contents. Without `--name`, a file whose size or sampled contents differ is a new import |
| the file changes while it runs | It exits with status 1 before it writes a changed line |
| it runs twice at the same time | Both processes write the same import |
| it is run again after it has succeeded | That is a **new import**, which replaces the values written in between. With `--name` it is refused |

## Details: Unfinished imports

| limit | value |
| --- | --- |
| unfinished imports | 64 |
| their parts that have begun and are unfinished | 4,160 |
| other names that the cluster remembers | the last 256 |
| imports that still keep tombstones. An ended one does for about a minute, and while an older one is unfinished or a replica is down | 4,096 |

## Details: Speed

`bin/bench-import` starts 12 sites with WAN delays on one machine, imports generated records at 3 and 4 replicas, and compares
an export with them. Times cover the whole command, on 32 cores.

| options | result | commit |
| --- | --- | --- |
| `--records 8000000` (values of 256 bytes) | 236,000 and 324,000 records a second in two runs; 0.00% of the writes repeated | 5be2b2f |
| `--records 8000000 --interruptions 10` | 0.00% repeated, and 137,000 records a second including the restarts, in one run | 5be2b2f |

## Details: Commands

| commands | differences from Redis |
| --- | --- |
| `DEL`, `UNLINK` | delete the string and the fields that the session can see, in a hash of any size, not atomically; a concurrently added field survives, but not one of an earlier [import](../docs/import.md). While a restore, or an import of fields into the key's keyspace, is unfinished, and always at a node without replicas, they wait twice for the frontier, and fail with `UNREACHABLE` if two replicas of a key are down or cut off. If one has failed during the import, they wait up to 5 s for its [fence](../docs/frontier.md#fences), and otherwise fail too. Replicas that failed before a cancellation reached them have this effect until they return or are removed. A key whose newest write is unreachable counts as existing. If that write is to a field, they are refused until `HDEL` or `HSET` has replaced it |
