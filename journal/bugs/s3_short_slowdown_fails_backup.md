# A short `503 SlowDown` failed a backup within 2 s

- **Found by:** an independent tester (a model).
- **How it showed:** The store refused the command's own writes for 10 s, and the command exited after three requests, despite `--retry-seconds 60`.
- **Cause:** Only the nodes' tasks were repeated.
- **Fix:** A command repeats each call of a store for `--retry-seconds`, or 60 s, and continues an interrupted read. A refusal, or an address that has never worked, still fails at once.
- **Cost:** None.
- **Test:** `TimeLimitedStoreTest.repeatsAPutForLongerThanTheClientDoes` and `continuesAReadWhoseConnectionEnds`.
