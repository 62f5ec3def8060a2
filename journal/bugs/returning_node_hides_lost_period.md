# A returning node made a token of a lost period look current

**One case is open.** Found by reading, by a reviewer (a model). Both cases gave a stale read once they were scripted (`ReturningLostPeriodTest`).

Both copies of a write are replaced by images, and cluster time restarts below the write. Its token is refused, until a node returns that has run in the lost period.

## It brings back earlier writes of the shard: fixed

- **Cause:** that member detects a fork and offers its writes, and an offer cancelled the skipped ranges. But the two images can have gone on after it had stopped.
- **Fix (level 6):** before it discards its watermarks, it publishes a skipped range above them (`SkippedRanges.listRangesAboveFork`). A token from before the restart gets `DATA_LOST` if it is above that position.
- **Cost:** a flag of a range. After an image and reused time, such a token is refused even if the other rebooted member was intact.

## It brings back the lost period's clock epoch: open

All nodes restarted once more inside the lost period. The returning node has logged that epoch and its gaps, and the others adopt both. The lost token then has the stamp of a current one.

| attempt | result |
| --- | --- |
| a third stamp field with the latest skipped range, prototyped as a check that the stamp's gap end is that of a skipped range | Still stale: the lost period's restart has skipped ranges too, and the node brings them back. By reading, clients of 0.4.0 also reject a stamp with three fields, since they decode the third as the start of an operand |
| trust only the clock epoch of the range | Refuses the token. But after two ordinary power losses, new sessions get `DATA_LOST`, which breaks P3 |
| a stamp that identifies the set of restarts that its node knew, and a table of those sets (on paper) | It would be exact, so this bug is not shown to be unfixable. Not built: it needs a field that clients of 0.4.0 keep, and a new kind of entry in the gap table |

`node --restored` prevents it. The expected failure is `isExpectedToFailToRefuseATokenWhoseClockEpochANodeBringsBack`.
