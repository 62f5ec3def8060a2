# `put` and `get` accepted the seeds of two clusters

- **Found by** an independent tester (a model).
- **How it showed:** the address of one seed had been reused. `status` failed, but `put` printed `OK` and wrote to the other cluster.
- **Cause:** only the commands that connect to single nodes compared the seeds.
- **Fix:** `ConnectionOptions.connectClient` compares the seeds with the cluster of the new client, and later connections of the command
  expect that cluster. So the client and the administrative connections of an import or restore cannot differ either.
- **Cost:** with several seeds, one more connection to each, and a wait of up to 1 s if one is silent.
- **Test:** `SeedSelectorTest.refusesSeedsOfDifferentClusters`.
