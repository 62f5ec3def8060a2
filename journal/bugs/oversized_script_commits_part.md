# A script that got `BATCH_TOO_LARGE` committed its earlier writes

- **Found by:** an independent tester (a model).
- **How it showed:** `DEL` and then an `HSET` of 1,100 fields returned an error, and left the hash empty.
- **Cause:** A refusal that Redis lacks was an ordinary error of the script, and the writes before an error stay. A second key, an unsupported command and a missing library did the same.
- **Fix:** Only the errors that Redis gives too reach the script. Any other refusal ends it, also inside `pcall`, and discards its writes.
- **Cost:** A script cannot probe for an unsupported command or library.
- **Test:** `ScriptRunTest.writesNothingIfOnlyRedisCouldRunTheRest`.
