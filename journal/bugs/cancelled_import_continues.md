# A cancelled import went on writing

- **Found by:** an independent tester (a model).
- **How it showed:** It wrote for 24 s after `imports cancel`.
- **Cause:** Nodes accept any version that is under 30 s old, and the command looked at its hold only after a refusal. If it got
  to the end, it even marked the import as finished.
- **Fix:** `PartMonitor` reads the hold every second, and once more before finishing. No item is sent once it has seen the end.
- **Cost:** One request a second to each node.
- **Test:** `ImportInputTest.obeysALowRateAndStopsWhenItIsCancelled` and `failsIfItIsCancelledBeforeItFinishes`.
