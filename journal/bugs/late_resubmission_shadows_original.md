# An undecided late resubmission kept the original from being resubmitted

- **Found by:** an independent tester (a model).
- **How it showed:** A replica failed while it resubmitted a write that was over 30 s old. The two survivors held both attempts undecided,
  and new sessions read the older value for the rest of the outage.
- **Cause:** `Resubmitter` took the first entry of each version. That was the late attempt, which is not exempt from the maximum version age.
  It also took two keys with one version for one write, which a restore of lost shards can produce.
- **Fix:** The attempts are grouped by key and version, and the write is exempt if any of them is.
- **Cost:** None known.
- **Test:** `OldResubmissionTest.resubmitsTheOriginalBesideAnUndecidedLateResubmission` and `resubmitsEachOfTwoKeysThatShareAVersion`.
