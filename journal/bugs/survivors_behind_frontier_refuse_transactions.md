# Survivors that are behind the frontier refuse transactions (open)

- **Found by:** the simulator, most recently in seed 1000700053 of `HIDDEN_ROLLBACK` at 354e3515.
- **Symptom:** two members returned as the third failed, and the witnesses of its writes had restarted. A session that had the frontier of that outage got `REPLICA_BEHIND` for the shard's transactions, although the third had written nothing.
- **Cause:** the survivors cannot tell what the failed member's stream holds above their watermarks. Gets have the same limit of overlapping outages.
- **Test:** `TransactionRefusalTest.isExpectedToFailToServeASessionThatIsPastBothSurvivors`.
