# A blocking write in the common pool threw `RejectedExecutionException`, and was saved

- **Found by** an independent tester (a model).
- **How it showed:** 476 of 1,500 calls of `putText` in `CompletableFuture.supplyAsync` ended with neither a version nor a `CausalKvException`.
- **Cause:** blocking methods waited with `CompletableFuture.join`, which throws when a fork-join pool cannot add a spare thread.
- **Fix:** they wait on a semaphore, in `BlockingCallback`. So does `connect()` for the token keys.
- **Cost:** a fork-join pool no longer grows during a blocking call, so it runs only as many as it has threads. Not measured.
- **Test:** `ClientTest.reportsEachWriteInAForkJoinPoolWithoutSpareThreads`.
