# A node left the map while it still voted

**Found by** an independent tester (a model), on node processes.

**How it showed.** All three nodes were replaced while the new ones could not open their control ports. After a restart of all six, each
old node logged `control_start_failed`, and the control plane had no leader.

**Cause.** The stepper removed a node from the map once it had no shard and was no registrar. The voters changed independently. A Raft
server takes its port from the map, and commands look for the leader only there.

**Fix.** A live node stays in the map while the committed configuration has it. While a configuration is uncommitted, every live node stays.
A dead voter leaves at once, because the group has a majority without it.

**Cost.** A removed node leaves the map later, by the time of the change of voters. Not measured.

**Test.** `ChangeStepperTest.keepsALiveVoterInTheMapUntilItHasLeftTheRaftGroup`.
