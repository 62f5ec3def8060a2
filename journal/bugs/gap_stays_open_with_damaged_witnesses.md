# A gap stayed open, and intact ranges were reported as lost

- **Found by:** the simulator (`HIDDEN_ROLLBACK`, seed 70005796 at c407f588).
- **Symptom:** a node restarted from an old disk while both other members were down. Each of those then found a damaged block, in different ranges. Both ranges were reported as lost, and the gap never closed.
- **Cause:** the old disk resumed its stream with a gap, inside which both members had rows. A replica that lacks rows adds nothing to a gap, and a peer supplies no range before it has merged the requester's part of the gap.
- **Fixed where the old disk is [detected](w2_old_disk_merged_token.md#what-the-evidence-detects).** It then opens no gap, and the two repair each other. Test: `MachineImageTest.repairsDisjointDamageAtBothHoldersOfTheWritesThatAnImageLacks`.
- **Open for an image that is restored with a reboot.** The ranges are refused until `accept-loss`. Waiting for all members closed it, but [was undone](reboot_beside_failed_node_stops_writes.md).
  Expected failure: `MachineImageTest.isExpectedToFailToRepairDisjointDamageAtBothHoldersAfterARebootFromAnImage`.
