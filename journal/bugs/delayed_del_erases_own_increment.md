# The delayed first attempt of a `DEL` erased the session's later `HINCRBY`

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** A package repeated `DEL` at another node, and then ran `HINCRBY`. The first attempt arrived 0.85 s late, and deleted that field.
- **Cause:** Each attempt scanned the hash again, and the field of a transaction had an old timestamp.
- **Fix:** From feature level 6, both attempts write [one partition tombstone](../partition-mask.md) with one version, which is the base of the later result.
- **Cost:** The bug remains below that level.
- **Test:** That of [repeated_del_takes_effect_twice](repeated_del_takes_effect_twice.md).
