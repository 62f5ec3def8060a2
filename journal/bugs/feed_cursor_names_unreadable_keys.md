# A feed cursor named the keys of keyspaces that its user may not read

- **Found by:** an independent tester (a model).
- **How it showed:** With a limit of 1, the cursors of a full copy contained the partition keys and fields of a keyspace with the same tag. On the native port, a request with another keyspace's locator did the same.
- **Cause:** A page that ended inside a foreign partition returned its next key, and nothing compared a request's name with its locator.
- **Fix:** Feeds and listings share `KeyspaceScan`, whose next key is its own keyspace's, follows one, or has only a locator. `KeyValidator` compares names and locators.
- **Cost:** A page can take a further scan for each foreign partition with the same locator.
- **Test:** `FeedCommandsTest.namesNoKeyOfAKeyspaceWithTheSameTagInACursor`, `KeyValidatorTest`.
