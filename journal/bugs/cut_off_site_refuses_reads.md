# A site that is cut off no longer reads without a token

- **Found by:** an independent tester (a model), on node processes, in the check of [the fix for removed nodes](w6b_removed_node_serves_site_session.md).
- **How it showed:** Of five sites, one was cut off. From 5 s later it answered `ISOLATED` to every `GET` without a token, which commit c407f588 served.
- **Cause:** That fix. `MembershipCheck` drops every grant once the frontier is 4 s old, because the node cannot tell the partition from its own removal.
- **Status:** open, and a deliberate cost: the old behavior could give a stale answer. `SESSION RUN` still reads there. Both could be had only if a node were never
  removed as dead while it runs, which nothing can enforce.
- **Test:** `testing/known-bugs/run cut_off_site_refuses_reads`, which is expected to fail.
