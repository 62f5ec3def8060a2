# A script could disable the estimates of cost

- **Found by:** an independent tester (a model).
- **How it showed:** After `string.byte = function() return 0 end`, a pattern of over 10^27 steps blocked all scripts of the node.
- **Cause:** The estimate used the script's own `string` table.
- **Fix:** The interpreter runs in a [child process](../redis-scripts.md#isolation), which is killed at a limit. The estimates are gone.
- **Cost:** See [the measurements](../redis-scripts.md#isolation).
- **Test:** `LuaProcessTest.refusesAScriptPastALimit`.
