# An image beside a second lost copy loses a write unreported

**Open, with a proof that P3 excludes a fix.** Found by an independent tester (a model); see [the first report](l2_image_and_wipe.md).

The shard has the members O, B and C. C is down or cut off from time t on.

1. O and B lose power at t. O reboots, and B either reboots or returns with an empty disk.
2. O and B are imaged at t. They commit w, and fail together with every node that knew a later frontier. O reboots from its image, and B from its image or with an empty disk.

Every running node has the same disk, host records, clocks and messages in both. So does a new session, which has no token. In 1 nothing is lost, and P3 requires its read with no operator, since at most two groups were down.
In 2 that read returns the value from before w. Only the tokens of the lost period differ, and they get `DATA_LOST`.

## The exact rule

A prototype in `StreamResumer.resumeStream` counted a rebooted replica as a lost copy unless another member had verified it:

```java
if (RebootFlag.appliesTo(node, replica) && hasUnverifiedMember(replica, stream)) {
    node.commits().stageRecord(new LogRecord.ReplicaMarked(replica.getShard().id(), false, true));
    return;
}
```

| rule | scripts in which no image is restored | result |
| --- | --- | --- |
| as above | two members lose power together (`TwoImagesTest`) | 6 of 8 fail |
| only beside a lost disk | one member reboots, and another is wiped or removed (`ImageAndLostDiskTest`) | 10 of 12 fail |

Nearly all failures were a shard that refuses every read until `accept-loss`. The first rule breaks P3 after an ordinary power loss of two groups. The second does so if that power loss destroys one disk, and is not exact for two images.
So neither is used. `node --restored` makes the loss known.

The expected failure is `TwoImagesTest.refusesTheWriterIfBothHoldersAreImages`, in which a session from before the write reads the older value, and the shard reports no loss.

**Checked** by an independent tester (a model): the argument holds for up to six independent groups. With seven, as in the reference topology, each acknowledgment could be noted at three further groups, which costs throughput and the two live halves, but breaks no promise. That was not built.
