# A backdated row lost its dependencies when a removed node returned it

- **Found by:** a model, from reading, and then shown in the simulator. It was not shown on node processes. No release had it.
- **Symptom:** A reader of the returned row then read an older value of a key on which the row depended, instead of getting `REPLICA_BEHIND`.
- **Cause:** `RetainedRowSender` omitted a row's unreachable dependencies at or above its version, because a request could not list them.
  [Backdated Redis writes](abandoned_write_beats_write_in_flight.md) can have those.
- **Fix:** From feature level 3 it sends all of them, and marks the request as backdated. Lower levels have no backdated writes.
- **Cost:** None known.
- **Test:** `ReturnedRowTest`, which sends the request for a settled row. It does not remove a node.
