# Restarting the voters one by one stopped the automatic replacement of a dead node

Found by an independent tester (a model).

**How it showed** A node died, two of its peers rebooted, and the three voters then restarted in turn. The node stayed `unverified_restart` until an operator acted.

**Cause** A replacement beside a rebooted peer needs a silence that began before the reboot, and its start was only in each voter's memory.

**Fix** At feature level 6 a voter with silent nodes asks the other voters for their starts, and polls within a second of its own start. It adopts a start only if

- the node is silent in its own poll;
- the other voter's last poll is at most 30 s before its own first one, as between two polls of one voter;
- it has had no answer from the node since that start.

An answer or an interruption ends the adopted start too. It is kept in cluster time, so that conversions between voters cannot move it back.
The control plane's state was not used: it does not exist before the first change, and a stored start would not show that someone has kept polling.

**Tests** `SilenceAdoptionTest`, `VoterRepairTest.keepsTheStartOfASilenceAcrossTheRestartOfAVoter`.

**Cost** Up to four small requests for each poll while a node is silent. The timeout itself still restarts with a voter, and the start is still lost if all voters are down together.
