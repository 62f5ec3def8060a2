# A writer stopped a node by recording ended imports

- **Found by:** an independent tester (a model).
- **How it showed:** After about 1,300 pipelined commands that each recorded an ended import, a node with a heap of 192 MiB ran
  out of memory.
- **Cause:** Only active holds were limited, and every reply listed all holds.
- **Fix:** A node refuses a new name while 4,096 holds still limit a horizon. The reply to a change has only that hold, and a
  listing only the active ones and the last 256 others. The owner's name and the number of digests are limited too.
- **Cost:** While one import stays unfinished or a replica stays down, the 4,097th import is refused, with the cause.
- **Test:** `PurgeHoldTest.limitsTheEndedHoldsThatTheHorizonHasNotPassed` and `limitsTheDigestsThatStatusesCarry`.
