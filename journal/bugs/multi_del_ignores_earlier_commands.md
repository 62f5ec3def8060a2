# DEL in a MULTI of plain writes ignored the earlier commands in its count

- **Found by:** an independent tester (a model).
- **Symptom:** `MULTI; SET; DEL; EXEC` on an absent key returned 0, and a second `DEL` returned 1.
- **Cause:** The count came from the scan alone.
- **Fix:** It applies the block's buffer to the scan (`MultiBlock.hasItem`), from level 6.
- **Test:** `HashExpiryTest.countsOfABatchFollowItsEarlierCommands`.
- **Cost:** None.
