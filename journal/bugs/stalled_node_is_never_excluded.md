# A peer with a stalled disk was readmitted at once, so a reboot beside it stopped transactions

- **Found by:** an independent tester (a model), on node processes, before any release had [exclusions](../exclusions.md).
- **How it showed:** The peer was excluded after 30 s, and readmitted 124 ms later.
- **Cause:** A node sends an excluded peer empty statuses, which the peer answers without its log. That answer counted as its return.
- **Fix:** An answer with no replica counts neither as a return nor against the silence.
- **Cost:** None.
- **Test:** `LongOutageTest.runsTransactionsAfterARebootBesideAStalledDisk`.
