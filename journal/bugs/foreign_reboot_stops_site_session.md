# One reboot at another site stops the session of a two-node site that has one node down (open for writes)

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** One node of a site was down, and the site's third registrar, at another site, rebooted. The running node refused Redis commands without a token, which commit c407f588 served.
- **Cause:** That of [rebooted_site_refuses_session](rebooted_site_refuses_session.md). A rebooted registrar may run from an image, so the majority of it and the stopped node has no intact record.
  The reboot beside a dead peer also leaves a cap, so the frontier cannot replace the record.
- **Fix, for reads:** The same leases for reads. The tester's script, which only read, passes.
- **What remains:** Writes, and reads of a shard that both nodes hold. The stopped node and the rebooted one may have served a write while the third was cut off, and an image looks the same afterwards.
- **Tests:** `SiteSessionTest.readsWithOneNodeDownAfterTheRemoteLeaseGrantorHasLostPowerAndWritesOnceTheNodeReturns`. `testing/known-bugs/run foreign_reboot_stops_site_session` now writes too, and is expected to fail.
