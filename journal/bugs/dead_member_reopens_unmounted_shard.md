# An outdated dead member reopened a shard whose volumes were only unmounted

- **Found by:** an independent tester (a model), on node processes. A regression of 9389cfa3.
- **Symptom:** two replicas started without their volumes while a removed node ran. After the remount the shard needed `accept-loss`, and 100 of 100 deleted keys had returned.
- **Cause:** the removed node declared the loss and wrote its rows. It lacked purged deletes, and the empty members had no purge horizon with which to reject them.
- **Fix:** that commit is undone.
- **Cost:** [returned_volume_finds_no_writable_shard](returned_volume_finds_no_writable_shard.md) stays open.
- **Test:** none; the code that failed is deleted.
