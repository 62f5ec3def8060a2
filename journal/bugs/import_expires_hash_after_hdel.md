# An import's expiry deleted a field that was written after its hash was emptied

- **Found by:** an independent tester (a model).
- **Trigger:** After an import has begun, and before it reaches a hash with an expiry, a session deletes all of the file's fields by `HDEL`, and puts a new one.
- **Effect:** The imported expiry deleted the new field. With the import first, the empty hash would have lost its expiry.
- **Cause:** Nothing has written the header, and the rows do not show whether the hash has been empty.
- **Fix:** The import [sets an expiry only beside a field that is unchanged since its start](../imported-hashes.md#emptied-hashes), and otherwise fails and lists the hash.
  `EXPIRE key 0` writes the tombstones of a `DEL` also for an absent key.
- **Tests:** `ImportedHashTest.refusesExpiryOfHashThatWasEmptiedDuringImport`, `withdrawsExpiryThatPutIntoEmptiedHashHasMissed` and `importedHashLosesToLaterPassedExpiryOfAbsentKey`; `ImportInputTest.setsAllExpiriesButThatOfHashThatWasEmptiedAndListsIt`.
- **Cost:** The import also refuses the expiry of a hash whose fields were all rewritten and none deleted. It writes each header twice, two waits for the frontier apart:
  40,000 such hashes took 41.5 s in place of 26.8 s (one run each, three nodes on a busy host).
- **On node processes:** sessions emptied about 1,900 hashes during an import. Before, 357 new fields had the expiry; afterwards none, and the import listed 773 hashes (one run each).

## What remains

- A repository restore ingests its rows into the stores, and has no check. A directory restore has that of an import. This is reasoned, and has no test.
- A provisional expiry that passes before its confirmation is not withdrawn, because expired fields would return. An interrupted command, or two unreachable replicas, delay the confirmation
  (`ImportedHashTest.isExpectedToFailToWithdrawExpiryThatPassesBeforeItsConfirmation`).
