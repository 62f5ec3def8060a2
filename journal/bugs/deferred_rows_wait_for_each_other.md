# Two intact replicas waited for each other's deferred rows

- **Found by** the simulator (`HIDDEN_ROLLBACK` seed 4130018134 at 2ead80b5).
- **How it showed:** after a partition, an old disk and a restart, a whole shard was reported as lost until `accept-loss`, although two intact members together had every write.
- **Cause:** both had caught up from the third, which lacked its rows. One then lacked positions of two origins, and the other 1 µs of the third origin. `MissingRows.findCommonRanges` compared a source's floors with all bounds of a request, also with those of origins in which the requester lacks nothing.
- **Fix:** it compares only the origins in which the requester may lack a write. No format changes, and it costs nothing.
- **Test:** `MissingRowsTest`, with the shape of that seed. The seed passes at 2ead80b5 with this change alone.
