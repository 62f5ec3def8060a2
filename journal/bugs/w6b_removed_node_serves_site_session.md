# A removed node served the site's session

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** the only node of a site was cut off and replaced as dead. A connection without a token then read a value from it that its successor had overwritten.
- **Cause:** the node was its own majority in the old term, and the successor took its removal for a stop.
- **First fix, since deleted:** a node took a lease only with a frontier of the last 4 s. That [stopped the reads of every cut-off site](cut_off_site_refuses_reads.md), and had to be off
  [with three groups](removed_node_session_in_three_groups.md). It also missed a side of a partition that has a quorum of groups.
- **Fix:** the successor waits instead. An ended term lists its members that have not reported its end, while they are a majority (`LeaseGrantorTerm.uninformedIds`). A removed one counts as
  running until `topology confirm-stopped` names it. With `--directory`, the command stops the process and confirms it.
- **Cost:** after a silent majority of a site's registrars is removed, the site refuses commands without a token until that command. The session was already down since their failure.
  It served three commands 2.1 and 2.2 s after the confirmation, in two runs on node processes. The map has one more section, which older releases skip.
- **Tests:** `SiteSessionTest.refusesAtTheSuccessorOfARemovedNodeUntilItsStopIsConfirmed`, `ChangeStepperTest.keepsTheTermOfADeadSoleLeaseGrantorUntilItsStopIsConfirmed`,
  `ControlPlaneTest.acceptsTheConfirmationOfAStopOnlyForARemovedNode`.

## Why an operator must confirm

Site A has one node, and there are three executions:

1. The other groups are down, or A is cut off from them. A must read.
2. A is cut off and still has clients. The others replace its node as dead.
3. A's machine is dead. The others replace it.

A's node has the same state and inputs in 1 and 2, so it reads in 2. The successor has the same in 2 and 3, and any command that it answers in 2 can make a read at A stale.
So it refuses in both, until it gets an input that only 3 has. A refused connection is no such input, because a firewall or a proxy refuses in 2 as well.
