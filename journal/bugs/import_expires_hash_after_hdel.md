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
- **`VERSION_EXPIRED` for `EXPIRE` on such a hash,** 25 s after a restart, was rule V4: a result must exceed the import's versions, so all replicas need a checkpoint that is 30 s above them.
  In the simulator the refusal ended 36 to 41 s after the import's start (`ImportedHashTest.acceptsExpireOfRefusedHashOneMinuteAfterImportsStart`).

## An expiry that passed before its confirmation

- **Effect:** An interrupted command, or two unreachable replicas, delayed the confirmation. The provisional expiry passed, deleted the new field, and could not be withdrawn, because expired fields would return.
- **Fix:** The provisional header has an expiry that never passes, and that clients see as none (`PartitionHeader.UNCONFIRMED_EXPIRY`). It only makes a put into the empty hash run its transaction. The confirmation brings the real expiry.
  The command asks for that by a flag (`ProvisionalHeaders`), because that of 0.4.0 never confirms. That one keeps the bug.
- **Tests:** `ImportedHashTest.withdrawsExpiryWhoseTimePassesBeforeItsConfirmation`, `appliesExpiryOnlyAtItsConfirmation` and the two `confirmationLosesTo…`; `ImportInputTest.storesNoExpiryThatCanPassBeforeItsConfirmation`; `ClearedHashesTest.omitsUnconfirmedExpiry`.
- **A bug in that fix:** `RefillCheck` saw no expiry, so a `MULTI` that emptied and refilled the hash stayed a plain batch, which the confirmation could miss.
  A tester's model of imports showed it in 1 of 1,500 hashes (`HashExpiryTest.refillEndsAnExpiryThatAnImportHasYetToConfirm`).
- **A second one:** after a cancellation, the sweep of such a header was repeated for ever. It now removes it (`HashSweepTest.removesUnconfirmedExpiryOfCancelledImport`).
- **Cost:** An imported hash expires late until its confirmation. After a cancellation, the hashes that were unconfirmed stay permanent, like those whose header was never sent.

## Repository restores

- **Found by:** a reader of the code (a model), and then shown in the simulator. It needs no `HDEL` if the backup has the expiry of a hash that a transaction had emptied.
- **Cause:** The nodes ingest the rows into their stores, so no origin checks a header. A put cannot end an expiry that has not arrived.
- **Fix:** While the restore is unfinished, origins and leaders refuse values with a sort key in its keyspaces (`RestoredHashes`). Before the first file, the command checks that no node accepted one before it had the hold (`TaskSpec.CheckNoFields`).
- **Tests:** `RestoredHashTest`, and `RestoreCancellationTest.stopsAtItsCancellationAndAtAFieldThatPrecedesItsHold`.
- **Cost:** Those puts are refused, also if the backup has no expiry. A restore waits once more for the frontier.

| rejected on paper | why |
| --- | --- |
| refuse only after an `HDEL`, or without a visible field | The backup's hash may be empty, and a visible field may be deleted in a file that has yet to arrive |
| the put makes the hash permanent, or the restored expiry spares it | Fields that had to expire would stay for ever |
| provisional headers, as in an import | Every file would have to be rewritten, and its headers merged with those of all increments |
