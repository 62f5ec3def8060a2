# A resumed import accepted a reordered file

- **Found by:** an independent tester (a model).
- **How it showed:** A named import was killed halfway, and its lines were shuffled. The next run exited 0 with a quarter of the
  keys absent.
- **Cause:** The checksum was the sum of the version ids, which ignores their order, and an equal size, sample and modification
  time skipped the check. A file that changed between the check and the writes was not noticed either.
- **Fix:** Every run reads the whole file, and takes a SHA-256 of each block's items and versions. Their ordered digest identifies
  the input, and each block is compared with its own again before it is sent. A progress file of format version 1 still supplies
  its old checksum, but its list of saved blocks is not trusted.
- **Cost:** A resumed run parses the whole file again, and every item is hashed twice; not measured. Progress files have format
  version 2.
- **Test:** `ImportInputTest.refusesReorderedLinesOnAnyMachine`, `failsIfTheFileChangesWhileItIsWritten` and
  `continuesAnImportWithoutADigestFromAProgressFileOfVersion1`.
