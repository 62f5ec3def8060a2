# Stopping a service failed its running script with a permanent error

- **Found by:** an independent tester (a model).
- **How it showed:** systemd sends SIGTERM to the whole control group, so the interpreter ended while the node drained. No release had this.
- **Cause:** The child had the default action for the signal.
- **Fix:** It ignores SIGTERM and SIGINT, and ends with the node.
- **Cost:** None.
- **Test:** `LuaProcessTest.finishesAScriptAfterASignalToTheProcessGroup`.
