# An import that began on two sides of a partition never finished if its keys held large values

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** Every rerun failed with `FRAME_TOO_LARGE`, over 256 stored values of 1 MB.
- **Cause:** `MergedImport` read all keys in multi-gets of 256, whose limit is 64 MiB. These reads also needed the read right, and one unreadable key ended the run.
- **Fix:** Only a key that the file has more than once needs the read. It is now a single get within the item's attempt, so a failure defers only its shard.
- **Cost:** A merged import reads its file once more for each 8 million items; not measured. With repeated keys it still needs the read right, and the error says why.
- **Test:** `ImportInputTest.continuesAMergedImportOverValuesThatExceedAMultiGet`.
