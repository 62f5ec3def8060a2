# An open Redis connection read the value from before its own write after `accept-loss`

- **Found by:** an independent tester (a model), from a limit in the manual.
- **Symptom:** both copies of a write without a token were lost. After `accept-loss`, the writer's connection read the older value with no error.
- **Cause:** commands in the site's session had no [start time](../session-start-time.md), so they counted as a session from after the acceptance.
- **Fix:** a connection keeps the time of its first result in the site's session (`ConnectionSession`), and the engine checks it as for any session.
- **Test:** `AcceptedLossSessionTest`.
- **Cost:** after an accepted loss, such connections get `DATA_LOST` for the range's scans, transactions and old keys until they reconnect or send `RESET`.

A new connection still reads the older value. Its inputs are those of a new client, for which the operator has made the key readable.
