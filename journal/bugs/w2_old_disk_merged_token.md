# A merged token read stale data after an old disk

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** the origin of a write restarted from an old volume while the other holder was down. The writer's token was refused, but read the older value once it was merged with a newer token.
- **Cause:** the stream continued past a gap. Only a limit inside the gap shows that a token depends on it, and a union keeps the higher limit.
- **Fix:** the [batch counter](l2_image_and_wipe.md) exposes the old volume, so its stream does not continue, and no token is past the lost write.
- **Cost:** that of the counter.
- **Test:** `OldVolumeTest.refusesTokenOfLostPeriodAfterUnionWithNewerToken`.

## An image of the whole machine

Open, as are the same variants of [L1](l1_reused_cluster_time.md) (the stale read), [L2](l2_image_and_wipe.md) and [W3](w3_old_disk_lost_requirement.md). The shard has the members O, B and C.

1. All lose power at t, and B never returns. P4 requires O and C to take writes.
2. C stops at t, and O is imaged. O and B acknowledge w, and stop. O starts from the image, and the clocks read as in 1.

O and C have the same state and inputs. If they write in 1, they assign the same positions in 2, and a token that covers w by its limits equals one that 1 issues later. So with today's tokens no rule is both exact and writable.

| option | closes | cost |
| --- | --- | --- |
| a second limit for each origin with an unanswered gap | W2 | a cap in every token for each restart beside a dead peer; a new token format |
| a random origin id for each start that skips a member | L1, W2, W3; L2 for tokens | the same, and changes to `NodeSet` and sealing |
| keep the stream closed until every member has answered or is removed | L1, W2 | a shard with a dead member takes no writes once its other members have all restarted |
| the same, but only after a reboot or a copy of `started` | the same, except for snapshots of memory | the same, but only after reboots |

**Recommended:** the last, as a condition in `StreamResumer.canSkipUnanswered`, with the evidence that [W6a](w6a_machine_image_site_session.md) describes. The simulator needs a boot number for each machine, and its
availability oracle must exempt such a shard. Only a random origin id keeps P4 whole. The evidence about copied files must not land without the boot id: alone it would pass the scripts, and leave images of block devices as they are.
