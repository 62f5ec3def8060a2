# An import revives expired fields that its file does not have

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run import_revives_expired_fields`, which is expected to fail.

**Kind** wrong answer.

**Trigger** No fault. Export a hash with a time to live. Add a field, and let the hash expire earlier. Import the export before the sweep, that is, within one to three minutes of the expiry (longer while sweeps fail).

**Expected** Only the imported field. **Got** the expired `one_time_code` too, in the session that saw it expire, for the file's time to live.

**Runs** 2 of 2 (94758584). **Control** 0 of 1. **0.4.0** has it too (1 of 1).

**Cause** The imported header is a plain write with `clearedThrough` 0. It replaces the stored header, whose passed expiry was all that masked the field.

**Fix to try** Apply an imported expiry with a transaction, or let the origin merge the stored mask into it.
