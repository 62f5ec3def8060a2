# With a silent node, an import did not replace values that were 3 s old

- **Found by:** an independent tester (a model).
- **How it showed:** Values from 2.9 s before the command survived it; the promise is 1 s.
- **Cause:** The time since the command's start was subtracted after the 2 s wait for the silent node, from reports that were
  older than that wait. A lagging frontier lowered the timestamp too.
- **Fix:** Each report is dated by its own arrival. The frontier is no longer used: clients take versions from cluster time, so
  the bound on clock error alone keeps the import below later writes.
- **Cost:** None.
- **Test:** `ClusterHoldsTest`.
