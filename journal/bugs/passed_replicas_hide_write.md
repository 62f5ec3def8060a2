# A write above a cap stayed hidden although no replica prevented a higher cap

- **Status:** fixed. It was one of the causes behind [write_above_cap_stays_hidden](write_above_cap_stays_hidden.md).
- **Found by:** the simulator (seeds 70000202 and 70000388 of `HIDDEN_ROLLBACK`). It was not shown on node processes.
- **How it showed:** The replicas of an acknowledged write had returned as their peers failed. New sessions read the older value until the heal.
- **Cause:** A cap rises to the limits that hidden writes need. A node whose replicas the frontier had all passed still took writes, but left those limits out of its report.
- **Fix:** It reports them. The cap then rises unless a replica that bounds the frontier prevents it.
- **Cost:** No new message or field. Speed was not measured.
- **Test:** `PassedReplicaTest.showsAWriteAboveACapAndRefusesItsDependency`.
