# A machine image from the middle of a restore lacked restored rows

- **Found by:** the simulator's scenario `RESTORES`.
- **How it showed:** In seed 5512, a node that was cut off returned from such an image. It served without the rows until a peer exposed the rollback, and a chain of backups that scanned it never got them.
- **Cause:** A catch-up sends the rows above the requester's watermarks, and ingested rows have older positions.
- **Fix:** A replica that is past the [end of the last restore](../restored-positions.md) gives a whole copy to a requester that is not (`IngestedRows`), from feature level 6.
- **Cost:** An intact replica that is behind at the restore's end compares its whole shard, and refuses reads meanwhile. Until its catch-up, the image can still answer without the rows.
- **Test:** `RepositoryRestoreTest.copiesTheRestoredRowsToAnImageFromBeforeTheEnd`.
