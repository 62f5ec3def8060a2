# A lone replica refuses listings beside two dead nodes (open)

- **Found by:** an independent tester (a model), in the fix for [halves that cut through sites](../one-expiry-time.md).
- **Symptom:** two of three sites lose one of their two nodes. `KEYS` and `SCAN` get `REPLICA_BEHIND`, although no key has an expiry. Keys that expire in the outage are refused too. With both whole sites down, or with four sites, all are served.
- **Cause:** the third replica cannot tell this from a partition in which the other two extend expiries, so it reports none above their caps. `PartitionLister` compares that bound with the time of its view, not with the expiries of the keys that it omits.
- **Why the fix stays:** without it, a value could be shown as expired and then return.
- **Not attempted:** checking each omitted key, which would serve the listings without an expired one.
- **Test:** `testing/known-bugs/run lone_replica_refuses_listing`, which is expected to fail.
