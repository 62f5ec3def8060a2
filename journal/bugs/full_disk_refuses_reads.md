# With a full or stalled disk, Redis reads without a token fail with ISOLATED

- **Found by:** an independent tester (a model), on node processes. Line numbers are those of commit c407f588.
- **Status:** open. No fix has been tried yet.
- **Trigger:** `cluster fault disk_full site:site1` (or `disk_stall`), with one node a site as in the default cluster, or with two. Another site
  writes a key. A new connection at site1 sends `GET`.
- **Expected:** a value; `SESSION RUN "" 2 GET key` on the same connection returns it at once.
- **Got:** after 5 s, `ISOLATED (retryable) the site's session needs a majority of the nodes {0}, which are unreachable from node 0 or recovering`,
  for each key that has changed since the fault, until the heal. Unchanged keys are served. With two nodes a site, a SET also fails (indeterminate)
  although the same SET with a token succeeds.
- **Runs:** disk_full 2 of 2 (8 of 8 GETs) and once by hand with two nodes a site; disk_stall 1 of 1. **Control:** not reproduced. The emulated
  `disk_full` fails the log's writes. I did not test a disk that is merely below `min_free_disk_bytes`.
- **Cause:** a read whose result is newer than `confirmedPast` needs a round (`SiteCommands.shareResult`), and a round ends only after
  `PastRecords.savePast` (line 58, from `Registrar.startRound`, line 188) has committed to the log. Leases go on, so the command runs, reads the
  newest version, and then waits 5 s in vain.
- **Fix to try:** while a registrar cannot log, count the mirror alone (or delete both records, so that it recovers as one without a record) and
  confirm the round. Otherwise read at the confirmed past. At least answer `STORAGE_UNAVAILABLE` at once, and state the limit.
- **Test:** `testing/known-bugs/run full_disk_refuses_reads`, which is expected to fail.
