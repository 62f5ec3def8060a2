# One undecided write made every damaged range of its shard count as lost

- **Found by** the simulator (`DISK_LOSSES` seed 4110000179 at 3a920b6f).
- **How it showed:** one member was wiped, a second had damaged blocks, and the third had stopped with an undecided write. Four ranges stayed lost until `accept-loss`.
- **Cause:** the third caught up from the second, and recorded that it lacked the damaged ranges from its `decidedThrough` on. That was 1 µs: the position of a write that it held.
- **Fix:** a replica that has received every entry up to the bounds lacks only the partitions of its undecided writes (`IncomingCatchUp`). No format changes, and it costs nothing.
- **Test:** `UndecidedWriteBesideDamageTest`.
