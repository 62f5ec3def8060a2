# An abandoned Redis write won after a pause of under 250 ms

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** During a pause of 200 ms, clients abandoned a `SET` after 30 ms and wrote the key at another node. All 60 later writes were overwritten.
- **Cause:** Without a detected pause, the contact time was the time at which the node read the end of the input.
- **Fix:** It is now the earliest time at which that end can have arrived: not before the kernel received the last data, nor before the kernel last showed the socket as
  established, nor more than 250 ms ago. Each write queries the kernel, since the pause may have begun after the loop's poll. The threshold of `PauseDetector` is unchanged,
  so a short pause causes no wait and no error on an open socket.
- **Cost:** Two or three `getsockopt` calls for each Redis write command; throughput was not measured. The contact time of a half-closed or reset connection can be up to 250 ms
  earlier than before. Its write fails if another connection has changed the key in that time.
- **Not covered:** [A later write within two timer ticks, and consecutive short pauses](write_abandoned_within_kernel_tick.md).
- **Test:** `AbandonedWriteTest.losesToALaterWriteDuringABriefPause`, `ClientPresenceTest.datesAnEndOfInputAfterABriefPauseOneTickAfterItsData`, `detectsAnUnpolledEndOfInputWhenItDatesAWrite`,
  `datesAResetBeforeAnyUndetectedPause`.
