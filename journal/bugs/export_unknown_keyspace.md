# `export --keyspace` with a misspelled name exited 0

- **Found by:** an independent tester (a model).
- **How it showed:** It wrote an empty file and reported success.
- **Cause:** The name was only a filter.
- **Fix:** A named keyspace must have an item, or be listed in the topology of the cluster. Otherwise the command exits 2, names
  the known keyspaces, and creates no file.
- **Cost:** An empty keyspace that only the default policy covers, or one that is absent from a backup, looks like a misspelled
  one, and is refused too.
- **Test:** `OperatorCommandsTest`.
