# After one table was repaired, damage to another prevented every start

- **Found by:** an independent tester (a model).
- **How it showed:** After a flipped bit in the properties of a second table, the node salvaged the first, intact table
  eight times and exited with "replace the disk".
- **Cause:** A salvage left the old properties and metaindex in front of the new footer, and `TableTail` preferred the
  blocks at that position to those that the footer names. So the repaired table looked damaged for good, and was chosen
  for every error that names no file.
- **Fix:** `TableTail` follows each handle that leads to an intact block, which also covers tables that earlier releases
  salvaged. `TailWriter` puts the range deletions, properties and metaindex directly before the footer, so the search by
  position finds current blocks after further damage. The properties of a table in a later format, whose checksums
  `TableTail` cannot verify, no longer count as damaged.
- **Cost:** None expected; not measured. The table format is unchanged.
- **Tests:** `StoreDamageTest.repairsThePropertiesOfOneTableAfterAnother` and `repairsTheFooterOfARepairedTable`.
