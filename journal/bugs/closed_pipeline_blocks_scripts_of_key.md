# A client that disconnected with two calls in flight blocked all scripts of their key

- **Found by:** an independent tester (a model).
- **How it showed:** No later script of that key at that node got a reply.
- **Cause:** The second call held the key while its commit waited for the contact time. Only the first call could end that wait, and it waited for the key, with no timeout.
- **Fix:** A script leaves the key's queue when it waits for the contact time. One timer of 5 s covers the waits for the key and for the interpreter.
- **Cost:** One timer for each script.
- **Test:** `ScriptRunTest.releasesTheKeyOfAScriptThatWaitsForItsClient`.
