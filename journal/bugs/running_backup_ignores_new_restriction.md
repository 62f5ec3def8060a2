# A running backup wrote a newly restricted keyspace to the main store

- **Found by:** an independent tester (a model).
- **How it showed:** `set-keyspace --regions eu` ran during a backup, and the keyspace's first rows went to the main store.
- **Cause:** The routes were planned once, from the map at the start.
- **Fix:** Each export names the restrictions for which its routes were planned, and a node with others refuses it. The command then plans again, and continues its draft.
- **Cost:** The running exports are repeated. A node of release 0.4.0 ignores the field.
- **Test:** `RepositoryFailureTest.refusesAnExportWhoseRoutesWerePlannedForOtherRestrictions`.
