# A merged token read stale data after an old disk

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** the origin of a write restarted from an old volume while the other holder was down. The writer's token was refused, but read the older value once it was merged with a newer token.
- **Cause:** the stream continued past a gap. Only a limit inside the gap shows that a token depends on it, and a union keeps the higher limit.
- **Fix:** the [batch counter](l2_image_and_wipe.md) exposes the old volume, so its stream does not continue, and no token is past the lost write.
- **Cost:** that of the counter.
- **Test:** `OldVolumeTest.refusesTokenOfLostPeriodAfterUnionWithNewerToken`.
