# One library call blocked all scripts of a node

- **Found by:** an independent tester (a model).
- **How it showed:** After `string.gsub` with a long replacement, or `table.insert` at a very low index, no script got a reply.
- **Cause:** No hook interrupts a library function, and the estimates of cost missed these two.
- **Fix:** The interpreter runs in a [child process](../redis-scripts.md#isolation), which is killed at a limit. The estimates are gone.
- **Cost:** See [the measurements](../redis-scripts.md#isolation).
- **Test:** `LuaProcessTest.refusesAScriptPastALimit`.
