# Dependent stages that waited on a semaphore stopped all futures of the client

- **Found by** an independent tester (a model).
- **How it showed:** none of 200 writes completed in 30 s, nor did the read of another session, even after `close()`.
- **Cause:** the callbacks ran in a fork-join pool, which replaces only threads that block in `join`, so the completions that
  would have released the stages stayed in its queue.
- **Fix:** a thread pool with a monitor, which checks the queue every 10 ms. It replaces waiting threads up to 256, and beyond that
  while no completion starts at all. It continues after `close()` until the queue is empty.
- **Cost:** one more thread for each client, and one for each blocked stage. Speed was not measured.
- **Test:** `CallbackExecutorTest`.
