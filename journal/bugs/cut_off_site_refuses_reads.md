# A site that was cut off no longer read without a token

- **Found by:** an independent tester (a model), on node processes, in the check of [the first fix for removed nodes](w6b_removed_node_serves_site_session.md).
- **How it showed:** Of five sites, one was cut off. From 5 s later it answered `ISOLATED` to every `GET` without a token, which commit c407f588 served.
- **Cause:** That fix dropped every grant once the frontier was 4 s old, because the node cannot tell the partition from its own removal.
- **Fix:** The check is deleted, and the successor of a removed node waits instead. That file has the cost.
- **Test:** `SiteSessionTest.readsAtASiteThatHasLongBeenCutOff`.
