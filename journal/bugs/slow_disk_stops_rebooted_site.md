# One slow disk anywhere stopped a rebooted site's Redis writes, with no node down

- **Found by:** an independent tester (a model).
- **How it showed:** Of five sites, one had a disk that took 300 ms a write. The only node of another site rebooted, and refused `SET` without a token for all 45 s of retries.
- **Cause:** `LeaseGrantorRecovery` waited until no origin had a cap, also one that was rising and had passed the lost period.
- **Fix:** A cap counts only while it stands still, or is below the bound of the lost past. Its position alone does not suffice, because nodes without their disks can restart time below it.
- **Cost:** None.
- **Test:** `SiteSessionTest.writesAfterTheWholeSiteHasLostPowerWhileAnotherSiteHasASlowDisk`.
