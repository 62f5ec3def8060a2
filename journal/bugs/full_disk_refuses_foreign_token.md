# A node with a full or stalled disk refused the recent tokens of other users

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** on a secured cluster, that node's Redis port answered `REPLICA_BEHIND` to a user who could not read the signer's writes, for the whole fault.
- **Cause:** such a token is replaced by a part of the logged frontier, which stops with the log.
- **Fix:** while the log is stalled, the node uses the frontier and the gaps that it has heard of, as the site's session does (`SiteFrontier.findCoveringFrontier`).
- **Cost:** none. A token that may depend on an open gap is still refused there.
- **Not changed:** a `DEL` during an import, and the check of a write whose client may have left, still wait for the logged frontier.
- **Test:** `StalledLogTokenExchangeTest`.
