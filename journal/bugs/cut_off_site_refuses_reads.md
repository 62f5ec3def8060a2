# A site that is cut off no longer reads without a token

- **Found by:** an independent tester (a model), on node processes. Line numbers are those of commit c407f588.
- **Status:** open. No fix has been tried yet.
- **Kind:** a regression of a6e047af. It is deliberate: that commit rewrote the sentence in docs/site-session.md. P3 in docs/guarantees.md is
  unchanged.
- **Trigger:** five sites with one node each. The links of s1 to the other sites are dropped. No node is removed, and no operator acts.
- **Expected:** a Redis connection without a token at s1 reads a key that s1 stores, and that was written before the cut.
- **Got:** `ISOLATED` for every `GET`, from about 5 s after the cut. The same node serves the same key to `SESSION RUN`. Connections without a token
  are the default, and do not rebind, so all plain Redis reads of the site fail for the whole partition.
- **Runs:** 2 of 2 at addde524. Control (no cut): 0 of 1. **c407f588: 0 of 1**, it returns the value.
- **Cause:** `SiteCommands.handleGrant` (site/SiteCommands.java:103) drops every grant once `MembershipCheck.confirmMembership`
  (site/MembershipCheck.java:43) finds the frontier 4 s old. An isolated site's frontier always stops.
- **The trade:** it gives up a promise under one ordinary fault, to close w6b, which needs that fault and an operator who removes a running node as
  dead. By its own journal entry w6b stays open on a side with a quorum (two of four groups), but docs/guarantees.md and docs/topology-changes.md:85
  say without condition that with four or more groups the node stops by itself. That case was read, not run.
- **A fix to try:** revert the check and keep the assumption E13, or make it a setting that is off by default. If it stays, list it among P3's limits
  and in CHANGELOG.md as a change of behavior.
- **Test:** `testing/known-bugs/run cut_off_site_refuses_reads`, which is expected to fail.
