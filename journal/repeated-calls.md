# The time and the count of a package's write

## Problem

The packages dated a write with a lower bound of the cluster time, from a probe of up to 5 s ago. With a node 250 ms away, that time was 125 ms before the call began. A value expired early, an `HSET` just after an expiry was
cleared, and `DEL` returned 1 for a value that stayed. After a suspension of the client's machine, the time was 20 s old.

A repetition was also evaluated on state that its first attempt had changed. `DEL` returned 0 for the key that it had deleted, and a script reported "sold out" for the unit that it had sold.

## The time

| option | result |
| --- | --- |
| send an upper bound too, for the time to live; the node refuses a call that arrives after it | Not built. Versions still precede the call, so `DEL` and `HSET` each need a further check, and a repetition a new sample |
| date the write at the upper bound | Not built. The node must delay its reply until that time, and a suspension still defeats it |
| `SESSION TIME` before each write | Built. A write took 101 ms, because that command waits for a ping, which the engine sends at most ten times a second |
| **`SESSION PREPARE` before each write, from the node's own clock** | Chosen. The time lies within the call, whatever the client's clock does |

A time to live under a plain `AT` still counts from the call's time. Adding 0.5 s for the packages of 0.4.0 would give two attempts different expiries, and so different versions, across a rolling upgrade.

## The count

No repetition can compute it: `DEL` of a present and of an absent key leave the same rows.

| option | result |
| --- | --- |
| count a row with the call's version as changed | Not built. A one-time code could be redeemed twice |
| a receipt row for each write | Not built. Every `HSET` would write two rows |
| the package counts with `EXISTS` and `HEXISTS` | Not built. Both packages would have to simulate a `MULTI` |
| **`SESSION PREPARE` runs the command without its writes** | Chosen. It needs no further round trip, and the client has the count before any attempt can run |

The node takes the time after that read, so a delete replaces whatever it has counted. A repetition without `SESSION PREPARE`, as from the packages of 0.4.0, gets its count only if a linearizable read finds no version at or above its time.

## Unix times

Each node converted `EXAT` and `PXAT` with its own wall offset, and turned a passed expiry into a delete, so two attempts had different versions. The time of `SESSION PREPARE` has the form `time:offset`, which no token resembles because it is the argument
of `AT`. A node of 0.4.0 cannot parse it, so it is returned only from feature level 6.

## Batch or transaction

A `MULTI` that may empty and refill a hash is a transaction or a batch, depending on what its node reads. If the dry run was a batch, the time ends with `:plain`, and every attempt is a batch. Without that suffix, such a block is not repeated.
A `LateWriteCheck` before each repetition would miss a first attempt that commits after the check.

## Cost

A write takes one more round trip to its node, which at a fallback site is a WAN round trip. A counted write reads twice. Four alternating runs on loopback, with three nodes and no WAN delay, on a shared host at a load of 50:

| | package of 0.4.0 | with `SESSION PREPARE` |
| --- | --- | --- |
| Python, median `SET` of 200 B | 2.1 to 4.4 ms | 2.1 to 3.2 ms |
| Python, median `HSET` | 2.2 to 3.1 ms | 2.4 to 3.9 ms |
| Node, 200 users, `SET` a second | 11,500 to 14,900 | 9,000 to 11,300 |
