# Logged votes

**Problem.** A voter accepted a decision although it reported a write that the leader had missed. Only that leader would withdraw the decision, so its successor published it.
The successor cannot simply drop every open decision, because the leader may have published and acknowledged it.

## Decision

A voter logs with each decision whether its report was empty: a *clean* vote. A quorum of clean votes *validates* the decision, and the leader logs that no later than its entry.
A quorum includes a copy of every acknowledged write, so a validated decision has missed none. A new leader keeps exactly the decisions that may be validated (`LoggedVotes`). No round trip or log write is added.

| rule | why |
| --- | --- |
| A leader with a report of its own proposes no decision in that round | its vote must count as clean when it is down |
| A decision names its voters and the size of their quorum | after a change of the shard, a new member has no vote, and a removed one may have had one |
| A leader stops at the arrival of a higher ballot, not once that is logged | it could log a validation after the batch whose state its promise shows |
| A copy takes none of the peers' clean votes, and the leader answers once its open rounds have ended | a round may count the vote of a disk that is gone |
| A proposer that copies the register counts the peers' clean votes | it may have lost a validation with its disk |
| A vote counts only if its clean marks are in the register | the whole value can arrive after the round, in the same batch |

A decision of level 5 counts as validated.

## Options

| option | result |
| --- | --- |
| drop a decision whenever its proposer has promised without a validation | The model's rule, which wipes only other members. Rejected on paper: a proposer that has lost its disk would drop an acknowledged decision |
| a leader with open rounds resigns at a request for a copy | The model's rule. Rejected on paper: every reboot or join of a member would leave transactions indeterminate |
| a voter compares its writes with the base versions | Rejected on paper: every round would carry them. A report with only older writes now costs a second round |

## Two lost registers

A copy of the register assumes that only one member has forgotten its votes. A lost disk therefore [counts as one until it has logged the answers](bugs/old_disks_republish_dropped_decision.md).

## Evidence

The simulator's checker had a lower floor for replayed transactions, and did not judge those without a reply. With both restored, `TRANSACTIONS` seeds 0 to 149 gave
13 violations with decisions of level 5, and none with logged votes.
