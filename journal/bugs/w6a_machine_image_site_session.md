# The site's session read stale data after an image of the whole machine

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** the only node of a site restarted from an image of its volume and `started`, while the only node that had heard from it since was down. A connection without a token read the older value.
- **Cause:** `PastRecords.isIntact` trusted two copies that agree, and the image has both.
- **Fix:** at feature level 3, a record is not intact if it is from before `DiskTracker.getUnverifiedTimeMicros`, which rises at a reboot and when `started` is proved old. The registrar
  recovers from the other registrars or from the frontier, at once after its start, and then saves a newer record. A restart of the process changes nothing.
- **Cost:** if a majority of a site's registrars reboots while an outage has left a cap or a gap, the site refuses writes without a token, and [some reads](rebooted_site_refuses_session.md), until the missing nodes return or are removed. It used to continue.
  Speed was not measured.
- **Tests:** `SiteSessionTest.refusesAfterAnImageOfTheWholeMachineEvenAfterAnotherCrash` and `trustsARecordAgainThatWasRecoveredAfterAPowerLoss`. The simulator's images now contain both copies.

## Why a power loss is refused too

Node X is its site's only registrar, and node Y is down at the end of both executions.

1. X loses power at time T, and starts again.
2. An image of X is taken at T. X goes on, and answers a write or a read that only Y knows of. Y fails, and X starts from the image.

All running nodes have the same state and inputs, and the connection brings no token. In 2 a read of that key must be refused, and nobody knows the key.

Reads are refused only in such shards. The site's writes would have to depend on those whole shards, and their readers at all other sites would be refused them too.
A snapshot that includes the machine's memory remains undetectable.
