# A client repeated a read that a survivor had refused for the whole outage

- **Found by:** `StrandedWriteTest.refusesStrandedKeyInOneRoundTrip`, when an unrelated change reordered two simulated replies.
- **How it showed:** The read of a stranded key failed after two round trips instead of one.
- **Cause:** If the survivor that was asked last refused first, the pass of last resort began while the other attempt was in
  flight, and counted that replica as not tried.
- **Fix:** A lasting refusal marks its replica as tried in the current pass.
- **Cost:** None is known.
- **Test:** `StrandedWriteTest.asksEachSurvivorOnceWhicheverRefusesLast`.
