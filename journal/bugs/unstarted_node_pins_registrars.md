# One new node that did not start left a grown site's session on a single node

- **Found by:** an independent tester (a model), on node processes, in the check of [the fix for unstarted nodes](unstarted_nodes_stop_site_session.md).
- **How it showed:** a site of one node gained three, of which two started. When the first node was killed, they refused all Redis commands without a token.
- **Cause:** that fix kept the old term, with no time limit, until all preferred registrars had started.
- **Fix:** 5 s after the latest start, a term of the started nodes begins if it has more of them. The change does that even while it waits for the missing node.
- **Cost:** one more term, and so one more recovery, for each pause between starts. Not measured.
- **Test:** `ChangeStepperTest.makesTheStartedNodesLeaseGrantorsWhileAnotherDoesNotStart`.
