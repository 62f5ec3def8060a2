# A backup could lose the files of a keyspace that had moved to another region

- **Found by:** an independent tester (a model), by reading the code.
- **How it showed:** It was not run. A keyspace moves between two regions that share a store, and the first region later gets another URL. Every later increment would then look for its old files there.
- **Cause:** A file names its region, but a shard was scanned again only if the URL of the keyspace's present region had changed.
- **Fix:** A change of the region also starts a scan.
- **Cost:** One scan after such a move.
- **Test:** `RescanTest`.
