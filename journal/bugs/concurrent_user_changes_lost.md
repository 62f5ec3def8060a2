# Concurrent `security` commands lost each other's changes

- **Found by** an independent tester (a model).
- **How it showed:** 18 of 24 concurrent commands exited with 0 and had no effect. A removed user kept its rights.
- **Cause:** each command read a file, changed it and renamed a new one over it, with no lock.
- **Fix:** every change of a `SecurityStore`, its creation included, holds `security.lock` in its directory.
- **Cost:** one empty file in the directory of secrets.
- **Test:** `SecurityStoreTest.appliesAllConcurrentChanges`.
