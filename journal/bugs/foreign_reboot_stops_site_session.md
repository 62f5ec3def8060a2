# One reboot at another site stops the session of a two-node site that has one node down (open)

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** One node of a site was down, and the site's third registrar, at another site, rebooted. The running node refused Redis commands without a token, which commit c407f588 served.
- **Cause:** That of [rebooted_site_refuses_session](rebooted_site_refuses_session.md). A rebooted registrar may run from an image, so the majority of it and the stopped node has no intact record.
  The reboot beside a dead peer also leaves a cap, so the frontier cannot replace the record.
- **Status:** No fix was tried. Undoing the check would bring back [a stale read](w6a_machine_image_site_session.md).
- **Test:** `testing/known-bugs/run foreign_reboot_stops_site_session`, which is expected to fail.
