# Gets of large values held uncharged copies until the heap ran out

- **Found by:** a CI run, in which the `HMGET` row of `WorstRequestTest` stopped a node once.
- **How it showed:** 48 connections read one field of 4 MiB 4,096 times each, at a heap of 192 MiB. Repeating the row at a load
  of 60 on 32 cores gave one heap dump: 56 MiB were replies in `LocalHost` that awaited delivery, and 44 MiB were on the store's
  reader threads and in their batches.
- **Cause:** A value is charged only when it reaches its command. Before that, three stages bounded the number of reads and not their bytes:
  1. `ReadScheduler` ran 16 blocking batches at any heap size. Each can hold a value of 4 MiB twice.
  2. `LocalHost` queued one reply for each request in flight.
  3. `WatchedRows` kept a field's value while the hash's header or tombstone was read from the disk. This was not in the dump,
     but one `HMGET` of a cached field of 512 KiB, repeated 4,096 times, stopped each of three nodes.
- **Fix:** The blocking batches get a sixth of the heap. Once the queued values reach a sixteenth of it, further ones become
  `OVERLOADED`, which the engine retries. A field above 1 KiB that arrives before the other two rows is dropped and read again after them.
- **Cost:** Below a heap of about 900 MiB, fewer scans and large gets read the disk at once: 3 at 192 MiB. A read of a large field whose
  header is not cached can take one more read of the store. Speed was not measured.
- **Test:** `ReadSchedulerTest`, `LocalReplyBufferTest` and `WatchedRowsTest` check one bound each. None reproduces the timing of the `HMGET` row.
