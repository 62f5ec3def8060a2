# A repeated script reported a definite failure

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** A script sold the last unit, its reply was lost, and the repetition returned "sold out".
- **Cause:** Only a transaction that writes refused a repetition, and the second run wrote nothing.
- **Fix:** `Repetitions` refuses a repeated script with a key before it reads, as indeterminate. Every other error of a repeated write is indeterminate too.
- **Cost:** A script that only reads is not repeated either.
- **Test:** `CallTimeTest.neverRepeatsAScriptWithAKey`.
