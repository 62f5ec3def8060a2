# A gap stayed open, and intact ranges were reported as lost

- **Found by:** the simulator (`HIDDEN_ROLLBACK`, seed 70005796 at c407f588).
- **Symptom:** a node restarted from an old disk while both other members were down. Each of those then found a damaged block, in different ranges. Both ranges were reported as lost, and the gap never closed.
- **Cause:** the old disk resumed its stream with a gap, inside which both members had rows. A replica that lacks rows adds nothing to a gap, and a peer supplies no range before it has merged the requester's part of the gap.
- **Fix:** an old disk opens no gap: it is [detected, or waits for all members](w2_old_disk_merged_token.md#an-image-of-the-whole-machine). The two then repair each other. Where the node has no evidence, as after a snapshot that includes memory, the ranges still need `accept-loss`.
- **Cost:** that of the wait.
- **Test:** `MachineImageTest.repairsDisjointDamageAtBothHoldersOfTheWritesThatAnImageLacks`.
