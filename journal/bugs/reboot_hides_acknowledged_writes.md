# Acknowledged writes stayed hidden after a power loss with one dead node

- **Found by:** an independent tester (a model), on node processes. No release had it.
- **Symptom:** all five nodes lost power during writes, and one stayed down. New sessions got "not found" for up to 11 of 40 last writes until it returned.
- **Cause:** the [wait after a reboot](reboot_beside_failed_node_stops_writes.md) kept the streams closed, so nothing committed a write whose origin had replied but not logged its decision.
- **Fix and cost:** that wait is removed.
- **Test:** `MachineImageTest.showsAcknowledgedWritesAfterAPowerLossFromWhichOneNodeDoesNotReturn`.
