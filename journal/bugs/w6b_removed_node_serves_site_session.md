# A removed node served the site's session

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** the only node of a site was cut off and replaced as dead. A connection without a token then read a value from it that its successor had overwritten.
- **Cause:** the node was its own majority in the old term, and the successor took its removal for a stop.
- **Fix:** a node takes a lease only while it has a frontier of the last 4 s and has heard of no newer map (`MembershipCheck`). The successors of removed registrars wait that long from the start of their term. Counting from the removal failed 2 of 1,200 seeds of `REPEATED_DAMAGE` with a refused command.
- **Cost:** a site that is cut off refuses connections without a token after 5 s; it used to read. After most of an earlier term was removed, a registrar without a record waits until it knows that its term is 5.6 s old, instead of 1.1 s. Both follow from the settings, and were not measured.
- **Test:** `SiteSessionTest.refusesAtANodeThatWasRemovedWhileItWasCutOff`.

## What remains

With at most three failure groups the check is off. Site A has the same state and inputs in these executions:

1. The groups B and C are down. P3 requires A to read.
2. A is cut off. B and C replace its node as dead, and the successor answers a write.

The successor cannot wait instead, since in 2 it cannot tell A from a node that is really dead. The choice is between P3 for every such cluster and an operator's wrong claim that a node is dead, and P3 was kept.
The same holds for one side of a partition that has a quorum of groups, two of four or three of six or more. Closing that needs a lease from the control plane's majority, which would make the session depend on it.
