# `unpack` of a sparse table aborted the node

- **Found by:** an independent tester (a model).
- **How it showed:** `unpack(t, -2^24)` of a table whose length is near 2^31 ended the node with a fatal error.
- **Cause:** The sandbox checked only explicit bounds, and the library's count of elements overflowed inside the node's process.
- **Fix:** The interpreter runs in a [child process](../redis-scripts.md#isolation), which is killed at a limit. `unpack` also checks its default bounds.
- **Cost:** See [the measurements](../redis-scripts.md#isolation).
- **Test:** `ScriptRunTest.keepsServingAfterAScriptHasEndedTheInterpreter`, `LuaProcessTest`.
