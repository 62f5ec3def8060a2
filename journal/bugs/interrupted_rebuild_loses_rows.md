# A second damage during an interrupted rebuild of the store lost rows or prevented the start

- **Found by:** a model, from reading.
- **How it showed:** in a test of the storage module, with a damaged manifest or table in the half-built store.
- **Cause:** the rebuild deletes each old table once the new store has its rows, and a resumed rebuild opened that store without any check.
- **Fix:** a resumed rebuild makes the new store's tables sources again, starts with an empty store, and records the loss of all ranges again.
- **Cost:** after a crash, the rebuild repeats the tables that it had copied.
- **Test:** `StoreDamageTest.keepsEveryRowIfAnInterruptedRebuildIsDamaged`.
