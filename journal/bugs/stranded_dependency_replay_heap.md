# A survivor of an outage ran out of heap at every start

- **Found by:** an independent tester (a model).
- **How it showed:** A session with stranded writes wrote 88 MiB of log. The node was killed, and each start ended with
  `OutOfMemoryError` during the replay.
- **Cause:** The replay counted every dot above a cap or inside a gap as pending, so it kept each write that depends on one in
  memory.
- **Fix:** `DotCoverage.createWithoutHandoffs` counts such a dot as unreachable, as a node does that knows no live member. The
  write is stored with the dot. A write whose own dot is not covered still waits, and is retried during the replay.
- **Cost:** A replayed row may keep a dot that a handoff had replaced, so its readers ask for that handoff again; not measured.
- **Test:** `ProtocolNodeTest.settlesEveryWriteThatTheCappedFrontierCoversDuringReplay`. It replaces a test that required the
  dependent write to stay in memory.
