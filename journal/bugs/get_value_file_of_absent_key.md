# `get --value-file` of an absent key left an earlier value in the file

- **Found by** an independent tester (a model).
- **How it showed:** the command exited with 0, and the file still had the value of the key that had been read before.
- **Cause:** the file was written only for a key that was found.
- **Fix:** a regular file is deleted, so that an absent key differs from an empty value. A link, pipe or device is opened and gets no bytes.
- **Cost:** none.
- **Test:** `SessionCommandsTest.leavesNoEarlierValueInTheValueFileOfAnAbsentKey` in `cli`.
