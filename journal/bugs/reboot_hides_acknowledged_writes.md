# Acknowledged writes stayed hidden after a power loss with one dead node

- **Found by:** an independent tester (a model), on node processes. No release had it.
- **Symptom:** all five nodes lost power during writes, and one stayed down. New sessions got "not found" for up to 11 of 40 last writes until it returned.
- **Cause:** the [wait after a reboot](reboot_beside_failed_node_stops_writes.md) kept the other nodes capped, and no closed stream could hand off a dependency above a cap.
- **Fix and cost:** that wait is removed.
- **Test:** `MachineImageTest.showsAcknowledgedWritesAfterAPowerLossFromWhichOneNodeDoesNotReturn`.
