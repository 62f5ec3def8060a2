# With a full or stalled disk, Redis reads without a token failed with ISOLATED

- **Found by:** an independent tester (a model), on node processes.
- **How it showed:** with the disks of a site full or stalled, a `GET` of any key that had changed since failed after 5 s, although the same read with a token succeeded.
- **Cause:** such a read needs a round of the registrars, and a round ended only after a commit of the log.
- **Fix:** once a log batch has been in flight for 0.5 s, the copy in `started` alone ends a round. The newest record is logged when the stall ends, so records do not accumulate.
- **Cost:** during a stall the past has one copy. Losing it is safe, since the record is then not intact, and so is an older one after a reboot or from before the stall.
  A copy from during the stall needed [another fix](image_of_full_volume_site_session.md). A registrar whose `started` stalls too still confirms nothing.
- **Tests:** `SiteSessionTest.servesWithFewDotsWhileTheLogsOfTheSiteAreStalled` and `refusesAStrandedDependencyThatWasSharedDuringAStallOfTheLog`.
