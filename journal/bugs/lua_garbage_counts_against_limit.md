# Garbage counted toward the memory limit of a script

- **Found by:** an independent tester (a model).
- **How it showed:** A script with 12 MB of live strings failed at 32 MiB.
- **Cause:** The incremental collector lags behind large allocations, and Lua 5.1 does not collect when one fails.
- **Fix:** A full collection whenever the heap has grown by half, and a limit of 64 MiB.
- **Cost:** A script can take twice as much memory, outside the node's process.
- **Test:** `LuaProcessTest.collectsGarbageBeforeItReachesTheLimit`.
