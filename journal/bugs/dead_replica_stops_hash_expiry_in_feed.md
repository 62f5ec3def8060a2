# While a replica was down, the feed delivered no hash's expiry

- **Found by:** an independent tester (a model).
- **Symptom:** A mirror kept the expired fields for the whole outage.
- **Cause:** A timer was due only once every replica had settled its expiry.
- **Fix:** Only the removal of the header needs that. The fields are swept two minutes after the frontier has passed the expiry, and the sweep is repeated at intervals of up to ten minutes. See [the rule](../partition-mask.md).
- **Test:** `HashSweepTest.sweepsFieldsAndKeepsHeaderWhileReplicaIsDown`, `ExpiryPurgerTest.repeatsSweepOfUnsettledTimerAtGrowingIntervals`.
- **Cost:** Repeated reads of each expired hash during an outage. A sweep is a transaction, so it still waits while two replicas are down.
