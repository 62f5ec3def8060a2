# A value expires early after a suspension of its client's machine

- **Found by** an independent tester (a model): a put with 15 s to live was absent at once, after a suspension of 20 s.
- **Cause:** the client's upper bound on the cluster's time followed its monotonic clock, which had stood still.
- **Fix:** from feature level 6, a time to live counts from [a deadline that the origin checks](../one-expiry-time.md). The client samples the time again after a refusal.
- **Test:** `AttemptDeadlineTest.countsATimeToLiveFromTheTrueTimeAfterASuspension` and `repeatsNoExpiryFromBeforeASuspension`, and `LateAttemptTest.refusesAWriteWhoseTimeToLiveHasBegun`.
- **Cost:** 8 bytes. A time to live grows by the round trip to the origin plus 20 ms, and a put that is delayed by more is sent again, with twice that delay as its margin.
