# A change feed omitted all items of a repository restore

- **Found by:** an independent tester (a model).
- **How it showed:** A consumer of an empty keyspace got none of 200 restored items, and no error.
- **Cause:** Ingested rows have positions behind the cursor, and pass through neither the ring nor the change index.
- **Fix:** `FeedService` refuses the keyspace while its restore is active. Afterwards a cursor at or below the [restore's end](../restored-positions.md) gets `FEED_EXPIRED`, and a new one opens only above it.
- **Cost:** The keyspace's consumers copy it again; below level 6, those of all keyspaces. If a replica has been down since before the end, its shard opens no cursor until it returns or is replaced.
- **Test:** `RepositoryRestoreTest.refusesTheFeedDuringARestoreAndThenExpiresItsEarlierCursors` and `remembersARestoreAfterManyImportsAndOnAWipedNode`.
