# Blocks of an older table inside a newer one were served as current

- **Found by:** an independent tester (a model).
- **How it showed:** After the first half of a stopped replica's newest table was overwritten with that of an older one, the writer read 8 and 12 old values of 100.
- **Cause:** In format 5 a block's checksum depends on neither its file nor its offset.
- **Fix:** From feature level 6, tables have [format 6](../table-identity.md#blocks-of-another-table). Tables of format 5 keep the weakness until a compaction rewrites them.
- **Cost:** A format of level 6, and one addition for each block. Not timed.
- **Test:** `StoreDamageTest.reportsTheBlocksOfAnOlderTableInsideANewerOne`. The expected failure for format 5 is `isExpectedToFailToReportTheBlocksOfAnOlderTableInsideOneOfFormat5`.

**Checked by an independent reviewer (a model):** the test shows the stale read. The remaining case has neither a failed attempt nor a proof: to rewrite the tables of format 5 after `topology upgrade` would end it, and was rejected for its cost.
Repeated bases without address space randomization have no test.
