# The first expiry of a hash won in a file of over 4 GiB

- **Found by:** an independent tester (a model).
- **Trigger:** A file has the header of a hash twice, on both sides of a multiple of 4 GiB, as concatenated exports do.
- **Effect:** The first expiry could win, so the hash expired early or late. No release has this bug.
- **Cause:** A line's version has the upper bits of its ordinal in the timestamp. Every [confirmation](../imported-hashes.md#emptied-hashes) had the hold's highest timestamp, which dropped them.
- **Fix:** Confirmations have the hold's 4,096 highest timestamps, in the order of their lines (`HeaderVersions`).
- **Tests:** `ImportedHashTest.lastHeaderWinsInFileOfOverFourGibibytes`. The tester's script on node processes no longer reproduces it (one run).
- **Cost:** The largest file has 16 TiB in place of 64 TiB.
