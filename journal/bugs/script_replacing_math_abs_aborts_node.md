# A script that replaced `math.abs` aborted the node

- **Found by:** an independent tester (a model).
- **How it showed:** `math.abs = function() return 0 end`, then `unpack({}, 0, 2^31 - 1)`, corrupted the node's heap.
- **Cause:** The sandbox's checks looked their functions up in tables that the script can change.
- **Fix:** The interpreter runs in a [child process](../redis-scripts.md#isolation), which is killed at a limit. The sandbox uses only its own copies of the functions.
- **Cost:** See [the measurements](../redis-scripts.md#isolation).
- **Test:** `LuaProcessTest.answersWithAnErrorInsteadOfReachingTheHostOrBlocking`, `ScriptRunTest.keepsServingAfterAScriptHasEndedTheInterpreter`.
