# A read of a whole range could keep its memory from other reads for any time

- **Found by:** a model, from reading. It was not shown on node processes.
- **Cause:** a read checked no deadline between the pages of the store, also after its client had given up.
- **Fix:** a read that has run for 30 failure timeouts gets `OVERLOADED` once another read has been refused for memory. A lone read still completes.
- **Cost:** such a read must be repeated.
- **Test:** `RangeSnapshotsTest.endsALongReadOnlyOnceAnotherLacksMemory`.
