# The site's session read stale data after a restart from a copy of a stalled volume

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** A node with a full disk was copied with its `started`, served a write, and restarted from the copy with no reboot. It then read the older value.
- **Cause:** [During a stall](full_disk_refuses_reads.md) the site's past advances outside the log. The batch counter, whose copy in memory exposes an image, stood still.
- **Fix:** Each round that bypasses the log saves the counter twice before it is confirmed. One save is not enough, since a crash can leave the durable copy one behind.
- **A first version** marked the copy in memory once, so that any start during a stall counted as a reboot. That refused the site's reads after an ordinary crash,
  and failed `SiteSessionTest.refusesAStrandedDependencyThatWasSharedDuringAStallOfTheLog`.
- **Cost:** Two more synchronous writes for each round while the log is stalled; not measured.
- **Test:** `SiteSessionTest.refusesAfterAnImageThatWasTakenDuringAStallOfTheLog`.
