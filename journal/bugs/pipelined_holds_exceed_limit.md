# Pipelined commands passed the limit of 64 imports

- **Found by:** an independent tester (a model).
- **How it showed:** Found by reading.
- **Cause:** The limit counted only durable holds.
- **Fix:** `PurgeHolds.changeHold` counts the staged ones too, and checks the owner against them.
- **Cost:** None.
- **Test:** `PurgeHoldTest.countsRequestsThatAreNotDurableTowardTheLimitOfUnfinishedImports`.
