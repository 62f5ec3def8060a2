# A read-only user takes a node out of the frontier with 160 small gets a second

- **Found by:** an independent tester (a model), on node processes. Line numbers are those of commit c407f588.
- **Status:** open. No fix has been tried yet.
- **Trigger:** a user with only `listings=read` pipelines gets of 7 KiB on one connection. Each context has 1,024 caps (the limit), each on one node
  id above 60,000, which is in no map.
- **Expected:** refusals, and other users and replication are served. **Got:** each get costs 5.8 ms of the event loop's CPU time (measured for the
  thread, so it is no CPU starvation), another user's ping waits up to 2.2 s, and the node logs `left_frontier`. It then refuses everybody's reads
  with `REPLICA_BEHIND`. One such connection to each node would affect the whole cluster (not run).
- **Runs:** 2 of 2 (384m: ping 2.2 s; 1536m: 1.4 s, and 5.5 ms a get). `left_frontier` twice in each. **Control** (gets of the same size with 700
  explicit dots): 0.04 ms each, 281,600 served, longest ping 0.2 s, no `left_frontier`.
- **Cause:** `ContextCodec.readNodeSet` (core/.../wire/ContextCodec.java:175) turns 5 bytes into a bit set of 7.5 KiB, so a context of 7 KiB becomes
  7.5 MiB, and `Context.areNormalized` copies as much again. `ClientConnection.serveRequests` runs up to `TURN_REQUEST_COUNT` = 128 requests in one
  turn, and `RequestScheduler.serveRequests` checks its budget of 1 ms only between turns. The shedding needs 16 such iterations.
- **Elsewhere:** writes with such a context (0.9 s without a ping reply, and another write was aborted); tokens in `SESSION IMPORT` and `SESSION RUN`
  use the same decoder (not run).
- **Fix to try:** check the time budget inside a turn; bound the total bytes of a client context's node sets while decoding.
- **Test:** `testing/known-bugs/run capped_contexts_block_loop`, which is expected to fail.
