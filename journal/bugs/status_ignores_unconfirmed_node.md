# `status --check` succeeded while a site waited for `confirm-stopped`

- **Found by:** an independent tester (a model), from reading.
- **How it showed:** after the only node of a site was replaced as dead, the site refused Redis commands without a token, and the cluster's health was `UP`.
- **Cause:** only `topology status` and the change's own command looked at the unconfirmed nodes.
- **Fix:** the health is `DEGRADED`, and the explanation names the nodes and the command.
- **Cost:** none known.
- **Test:** `StatusBuilderTest.reportsARemovedNodeWhoseStopIsUnconfirmed`.
