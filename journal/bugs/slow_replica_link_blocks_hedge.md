# A slow link to one replica failed a large put that a hedge would have completed

- **Found by:** an independent tester (a model), on node processes with the Java client. The fix of [hedges_starve_large_value](hedges_starve_large_value.md) caused it; no release had it.
- **How it showed:** The link to the nearest replica carried 800 kB/s, and the others were fast. A lone put of 4 MiB was never hedged, and got `TIMEOUT` after 5 s, 4 of 4 times.
- **Cause:** The client counted buffered bytes as transferred, so it overestimated the rate. It also left no time for the commit.
- **Fix:** The last 384 KiB that a request has written count as undelivered. The request suppresses a hedge only while 1.5 times its predicted remaining time
  meets the deadline. The put then took 0.7 to 0.9 s. The rule for replies is unchanged, because the client counts their bytes on arrival.
- **Cost:** The client cannot tell one slow link from a slow link that all replicas share. On a shared link, a put that needs more than about two thirds of its timeout
  is hedged, and can time out. At 1 MB/s, a put of 4 MiB fails with a timeout of 5 s, and succeeds with 10 s.
- **Remaining limit:** A transfer that meets its deadline stays on the slow link: the tester's get of 4 MiB at 1 MB/s took 4.1 s, where a hedge took 0.1 s.
- **Test:** `TransferProgressTest.allowsAnEarlyHedgeOnlyIfTheRequestMayMissItsDeadline`.
