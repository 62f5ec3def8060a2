# An import that began on two sides of a partition never finishes if its keys hold large values

- **Found by:** an independent tester (a model), on node processes.
- **Status:** open. No fix has been tried yet.
- An **incomplete fix and a regression** of 1daf75a9. Shown at b81dc15a.
- **Trigger:** as backup/import_part_refused_after_partition: two parts of a named import begin on the two sides of a partition, and are run again
  after the heal. The 256 keys of part 2 already hold values of 1 MB.
- **Expected:** exit 0, all items imported. **Got:** every rerun of part 2 exits 1 with `FRAME_TOO_LARGE: the values of the multi-get exceed 67108864
  bytes`; 103 of 512 items keep their old values, and the import stays unfinished.
- **Runs:** 2 of 2, with two reruns each. **Control** (old values of 100 kB): exit 0, nothing missing. **c407f588:** exit 0, nothing missing.
- **Cause:** `MergedImport.raiseVersions` (server/backup/src/main/java/io/causalkv/backup/MergedImport.java:30) reads the stored values of 256 keys in
  one `getValues`, whose limit is 64 MiB. The size is that of the stored values, so the file's block size does not bound it.
- **Same code, by reading:** the read needs the `read` right, and one unreadable key fails the whole run, outside the import's retries.
- **Fix to try:** halve the batch on `FRAME_TOO_LARGE`, or read 15 keys at a time, in parallel.
- **Test:** `testing/known-bugs/run merged_import_large_values`, which is expected to fail.
