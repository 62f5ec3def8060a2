# The writes in flight at each crash filled the unsettled table while a replica was down

- **Found by:** an independent tester (a model).
- **How it showed:** With a third replica down, two or three crashes of an origin with 30 MiB in flight made both survivors answer
  every write with `OVERLOADED`.
- **Cause:** A write inside an open gap stays in the unsettled table until all members have merged the gap, and counted toward the
  limit for client writes.
- **Fix:** That of [undecided_writes_fill_table](undecided_writes_fill_table.md). It is partial here: the writes of further
  crashes in one outage still add up, and at 1.5 times the limit the refusals return. To remove that, transfers would have to take
  the values of such writes from the store.
- **Cost:** As there.
- **Test:** `StalledWriteTest.acceptsWritesWhileWritesInsideGapsFillTheTable`.
- **Still open:** The refusals return after a few crashes with 30 MiB in flight each; `testing/known-bugs/run gap_writes_fill_table`.
- **Tried:** Letting `OriginStream.trySettle` store a committed write of an open gap. That empties the table in the test above, and
  passed 1,500 seeds and the scripts for gaps. Of 600 seeds of `HIDDEN_ROLLBACK` from 54200000, 10 failed with `NOT_VISIBLE` instead
  of 9; the further one, 54200282, was not traced. It was not adopted, because a transfer could then no longer tell a peer that
  such a write is committed, and a peer's undecided copy could enter the table again after the write has settled.
- **Rejected on paper:** Storing the write once all answering members have committed it. One of them can return from an older image with the write
  undecided. A transfer would then take it past the write's requirement with neither the flag nor the row, which is a stale read. A safe fix needs a
  new kind of entry, which keeps the flag in the table and makes each transfer send the row.
- **With an excluded replica** the gaps [close without it](../exclusions.md), so the writes settle (`LongOutageTest.closesTheGapsOfUndecidedWritesAndTheirRanges`). The case has three nodes, which exclude none.
