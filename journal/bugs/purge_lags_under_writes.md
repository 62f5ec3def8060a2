# The purge of tombstones falls behind under saturating writes

- **Found by:** an independent tester (a model), on node processes. A consequence of 0a315e93.
- **Symptom:** with 64 MiB of storage memory, 5,000 deletes a second and saturating puts, about 130,000 tombstones were overdue and the count still grew. The purge resumed after the load. With 512 MiB there was no clear trend.
- **Cause:** a pass ends after 1,024 copies if a flush waits, however many tombstones the last flush has added (`TombstonePurger`).
- **Status:** open; nothing was built. A minimum in proportion to the flush would keep up, but long passes are what refused a lone `DEL` of a wide hash before 0a315e93.
- **Test:** `TombstonePurgerTest.isExpectedToFailToKeepUpWithDeletesWhileAFlushAlwaysWaits`.
