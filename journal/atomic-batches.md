# Atomic batches

**Problem.** `HSET` and `writeBatch` sent one write for each item, so a reader could see half of an order.

## Decisions

- **One stream entry with one dot.** Commit, abort, relay and resubmission then need no new rule. A stream holds one `UnsettledWrite` for a batch, and the
  table indexes one more for each item, so reads still handle single keys.
- **The partition dot has sort hash 0 and no digest,** which keeps the token format. A plain dot that has lost its digest may look the same, which only refuses more.
  A witness lists a dot for each item instead, so a returning replica refuses only those keys.
- **An `HSET` above the limits, or below level 5, writes its fields independently,** as before. A refusal would break working programs. `MULTI` refuses both.
- **`MULTI` takes no reads.** A read after the batch would return the same count to two concurrent `HSET`, `HLEN` transactions, which Redis never does.
  `EXEC` runs the ordinary handlers against a buffer of mutations, so each command has one implementation.
- **Level 5 refuses wire version 2.** The multi-get and the cache of those clients compare a dot's locator for equality.

## What failed

- The design lacked a rule for scans. A scan shows up to 8 versions above the frontier and counted their dots as verified, so it could return part of a batch.
  A partition dot now counts only in a round whose context lists it, which costs a second round while the batch is recent.
- `Entry.Write.key()` and `version()` stayed, and fail an invariant for a batch. The compiler therefore missed two callers that would have stopped a node:
  the seeds found `IncomingRanges`, and reading found `SourceCursor`. A separate type for single items would exclude this.
- Of 11 rules that were removed one at a time, 2 failed no test at first: the keys of a catch-up, and the dots that a multi-get keeps. Each now has its own in `AtomicBatchTest`.

## Measurements

Three node processes without WAN delay, on 8 shared cores of a machine at load 55. Thousands of items a second, as the range of three alternating runs of 2 s.

| items, value size, threads | `writeBatch` | `writeAtomically` | `HSET` |
| --- | --- | --- | --- |
| 4, 100 bytes, 16 | 3.6 to 6.9 | 4.1 to 4.8 | 4.6 to 11.6 |
| 1,024, 100 bytes, 2 | 13 to 14 | 104 to 139 | 86 to 172 |
| 1,024, 4,000 bytes, 1 | 5.7 to 6.1 | 16 to 29 | 19 to 22 |

The small batches are within the noise. Reads of a partition under repeated large batches, and the cost to plain puts, were not measured.

## Details: Atomic batches

A batch is one entry, with one position, version and decision. Its **partition dot** has a sort key hash of 0 and no digest, and the guard,
the gate and `ReadValidity` match it with every key of the partition. Its items settle in one step, at one position. A fence passes an
undecided batch only if every item is overwritten.
