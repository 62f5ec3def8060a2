# `backup prune` of a copy of a repository destroyed backups of the original

- **Found by:** an independent tester (a model).
- **How it showed:** The repository was its own regional store. A prune that named only the copy deleted 5 of the original's 13 files.
- **Cause:** A backup records its regional stores as URLs, and a copy has the same repository id. The same happened to a separate regional store, which both then shared.
- **Fix:** A regional store has one owner (`StoreOwner`): itself if it has backups, and otherwise the main URL in its `owner.json.gz`, which the first backup writes. `create` refuses another's store, and `prune` skips and names it.
- **Cost:** One more object, which release 0.4.0 ignores. That release's objects in a separate regional store need [an option](copy_claims_regional_store.md). After a move of the main store, the operator deletes the object.
- **Test:** `RepositoryTest.neitherPrunesNorContinuesACopyInTheStoreOfTheOriginal`.
