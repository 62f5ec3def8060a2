# Dating a Redis write at the last proof of presence

## Problem

A Redis client that gives up closes its connection and writes the key elsewhere. The abandoned command may still wait in a socket, and must not win.
At 448517e1 the node guessed from its own pauses whether a client had left. Each of about twenty fixes added a threshold, and the last ones each caused the next bug.
Five were open ([1](bugs/write_abandoned_within_kernel_tick.md), [2](bugs/later_pause_hides_brief_pause.md), [3](bugs/backlog_fails_del_of_changed_hash.md),
[4](bugs/brief_pause_stalls_open_pipeline.md), [5](bugs/two_pauses_stall_uncontended_pipeline.md)). A node that was paused for 400 of every 500 ms also refused 80% of the
single `SET`s on open connections, with a median of 8.4 s.

## The rule

The contact time is the latest time at which the client provably had not closed (`ClientPresence` lists the proofs). It is the write's version, so the write loses to any later one,
even one in flight. No proof depends on pauses, so the pause detector, the table of delayed writes and the wait for the frontier are deleted.
The entries in bugs/ that name those, or former methods of `ClientPresenceTest`, describe the earlier design.

| option | result |
| --- | --- |
| detect pauses (448517e1) | The bugs above |
| the kernel's receive times alone | A client sent 500 KB and closed. 434 KB were dated over 100 ms after the close, because the window had been full |
| refuse only if the connection has ended | The same backlog hides the end |
| use the present time if the key is unchanged | A later write that is still in flight loses |
| **the contact time** | Chosen. The five cases and the repeated pauses pass |

The first form took the node's own record of a full send buffer as proof that the client has unread replies, and would therefore close with a reset.
That record can predate a pause in which the client read them all. By reading, this would date an abandoned pipeline at the present, so the node now asks the kernel.

It also distrusted a socket for 250 ms after any read of 32 KiB. Every second `SET` of 40 KB, at intervals of 120 to 200 ms, then took 270 ms, and the next small write
lost to an independent session's write from 3 ms before it in 40 of 40 trials. An acknowledged reply now ends that period, since it has taken the round trip that the 250 ms estimate.

A socket with under 32 KiB unread counted as open even while the node did not read it. After a pause of 0.5 s, the whole rest of an abandoned pipeline then won in 5 of 72 trials.
The wrong guess was the previous change: without it, 8 of 72 failed. Such a socket now proves nothing, and none of 144 failed. That its window had stayed closed is inferred.

## A half-close

Acknowledged replies at first raised the contact time after a half-close too. A `SET` behind 60 slow ones then overwrote its client's later write.

| option | result |
| --- | --- |
| no proof after a half-close | Rejected on paper: a pipeline from netcat would fail after 5 s, and wholly after a pause |
| **replies keep the pipeline running, but raise no contact time** | Chosen. Each write reads its key, and is refused if another connection has changed it. Versions trail the replies by at most 5 s, lest they expire |

A write that started over 5 s after the half-close then relied on its read, and won over a later write across a partition (`LateWriteTest`). It now reads under a frontier that is past its version and caps no replica of its key.
Without one it reads through a transaction, and is refused if that fails.

## A backlog

A half-close can wait behind a full receive window while the client's kernel acknowledges replies ([the bug](bugs/abandoned_pipeline_overwrites_later_write.md)).
The node receives the same segments from a client that writes elsewhere first, and then sends the end of its pipeline. So an acknowledged reply cannot raise the contact time of a backlog.

| option | result |
| --- | --- |
| keep the contact time, and read ahead only after 250 ms, as before | Rejected on paper: each pipeline above 32 KiB would stall for 0.5 s |
| refuse the writes of a backlog that does not drain | Rejected on paper: no bulk load above the node's buffers would work |
| **read ahead at once, and run a lasting backlog as a half-closed pipeline** | Chosen. A drained socket proves the present, and other writes read their key first |

An acknowledged reply ends a backlog only if a poll has found the socket empty two round trips after it. Otherwise the input that follows may be its rest.

## Results of transactions

A result keeps the timestamp of its base, so a backdated write still exceeds it. An abandoned `MULTI` that waited at a paused node replaced a later, acknowledged `INCR`: its first replies made the closed
socket reset the connection, and a reset connection's writes started at once. `LateWriteTest` found two more ways: a call with `AT` that a proxy has delayed, and the node's own retries of a write across a partition.

| option | result |
| --- | --- |
| refuse what was read after a pause, also after a reset | Not chosen: it covers only the first of the three, and drops writes that conflict with nothing |
| give a result the leader's time | Rejected on paper: it would overwrite a concurrent put that it has not seen, and that is acknowledged later |
| replicas refuse a put that is older than a result | Rejected on paper: a replica cannot tell whether the client still waits, and a restart must commit what it has logged |
| send the late write as a conditional transaction | Rejected on paper: its version differs from that of a repetition, so a write with `AT` could take effect twice |
| **a linearizable read before each late attempt** (`LateWriteCheck`) | Chosen. The three tests fail without it. A write of a connected client costs nothing more, and a late one takes one more round of its leader |

An attempt is late from 50 ms after the last proof of presence of a closed socket, from 500 ms if the client still accepts replies, and from 1 s after the time of `AT`, before which the packages do not give up.
The first form counted a reply as accepted while it still waited in the node's own buffer, and so missed the original case.

An attempt that is already on its way to a replica, or in its log, stays concurrent with a transaction and is ordered after it. No node knows both that its client has left and that no other copy was acknowledged.
Without a quorum for transactions, the write of a client that may still wait is checked by a plain read, since its key must stay writable. Unchecked, it replaced 25 of 25 results in an audit.

## What remains

- A command that a proxy [delivers late](bugs/delayed_write_overwrites_later_write.md) is a new command.
- The proofs assume Linux's defaults: a receive window of at least 32 KiB, a send buffer of at most 5 MiB, and a client within a round trip of 250 ms that can send 32 KiB in each.
- The half-closed write of a client that is still there is refused if another connection wrote the key in the preceding 20 ms, since the kernel's receive time is no more exact.

## Details: Failed writes

A failed write is *rejected* (it never appears) or *indeterminate* (it may appear, even much later). The client's own
retries reuse the write's version, so they cannot overwrite a later write. A new `put` by the application is a new
write, and wins over the session's failed ones. A Redis command that got no reply [may take effect later](../docs/redis.md), as in Redis.

## Details: Write

A version exceeds every position in its context, and so every version in its causal past. The exception is a **backdated** write of a
[Redis client that may have left](../docs/redis.md#after-a-disconnection): its node has read the key under that context, and the version exceeds the result.

## Details: After a disconnection

A command that got no reply may take effect later, as in Redis, and the node prevents that from overwriting a later write wherever it can know.
Commands run for up to 5 s after a disconnection, but each write is dated at the last time at which its client had provably not closed or half-closed, so it loses to every put and delete since.
A late `INCR` still adds.
Only a command that the network or a proxy delivers late looks like a new one, and wins; the Java client and [writes with a time](../docs/redis.md#writes-with-a-time) are not exposed to that.
A client that closes its sending side, as netcat does, still gets its replies, or one `OVERLOADED` for all commands that did not fit in memory.
Its writes, and those of a pipeline that exceeds the node's buffers, fail with `TIMEOUT`, unwritten, if the client may have left and the key has changed since,
the node read them after a pause, or the client has accepted no reply for 5 s. Keep the connection open, and send them again.
