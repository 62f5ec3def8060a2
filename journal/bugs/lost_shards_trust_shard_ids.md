# A merge trusted shard ids from before `reset-control`

- **Found by:** an independent tester (a model), by reading the code.
- **How it showed:** It was not run on node processes. After a reset, an id may name other keys than in the map of a backup or of a salvaged volume.
- **Cause:** `--lost-shards` selected a repository's rows and a backup's proof by id, and read the parts of a directory one after another. A volume's proof covered all keys of the id's present shard. Rows that a source had under another id thus looked deleted.
- **Fix:** Rows are selected by their keys (`ShardOverlaps`), and the parts are merged in key order. A backup proves only what all the shards that are read prove, and a node whose map was abandoned proves nothing. `verify` also selects its nodes by keys.
- **Cost:** A backup that was taken while a node was down proves less in the other shards too.
- **Test:** `BackupRowsTest.returnsTheRowsOfSeveralPartsInKeyOrder`, `MergePlanTest`.
