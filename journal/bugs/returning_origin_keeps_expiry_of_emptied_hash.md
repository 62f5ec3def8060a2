# A replica that was catching up let an emptied hash's expiry delete a new field

- **Found by:** an independent tester (a model).
- **How it showed:** While a node was down, a session created a hash with an expiry. After the node's return it sent `HDEL` of the last field and `HSET` there. The new field kept the old expiry, and was deleted by it (10 of 10 keys).
- **Cause:** The origin of a put looked for the header also inside a missing range, and found none. It also went on without a batch that the session named, after 100 ms.
- **Fix:** In both cases it refuses with `REPLICA_BEHIND`, and the client uses another replica.
- **Cost:** A returning node coordinates no write of fields in the partitions that it has yet to copy. A session whose last batch of the hash is unreachable is refused for 3 s. After that, and in a lost range, the put goes on without the check, because all later writes of every such hash would otherwise be refused. With four replicas it can then keep an unreachable expiry.
- **Test:** `EmptiedHashTest.originThatLacksThePartitionsRowsLeavesThePutToAnother` and `originThatLacksTheSessionsExpiryLeavesThePutToAnother`.
