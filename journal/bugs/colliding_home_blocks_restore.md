# A put with an unknown home made all later backups unrestorable

- **Found by:** an independent tester (a model).
- **How it showed:** `put orders@site3346/x` succeeded in a cluster of site1 to site3, and `backup restore` then refused the
  backup for that home.
- **Cause:** Writes checked only the home's 15-bit tag, and the restore its name.
- **Fix:** Nodes and imports refuse a put whose home has the tag of a site but another name. Existing keys can still be read and
  deleted, and a restore accepts them by their tag.
- **Cost:** One lookup for each put; not measured.
- **Test:** `RestoreTest.refusesNewKeysWhoseHomeOnlyHasTheTagOfASiteButRestoresExistingOnes`.
