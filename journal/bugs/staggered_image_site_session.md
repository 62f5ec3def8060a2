# The site's session read stale data after an image whose volume was newer than its `started`

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** The two disks of a node without replicas were imaged 5 s apart. After a reboot from that image, a connection without a token read the older value.
- **Cause:** The time up to which local records [may be from an image](w6a_machine_image_site_session.md) came from the counter and from the node's own streams, of which it had none.
  A logged past was above that time, and so counted as recovered since the reboot.
- **Fix:** That time also covers every logged past.
- **Cost:** None known.
- **Test:** `SiteSessionTest.refusesAfterAnImageWhoseVolumeIsNewerThanItsCounter`.
