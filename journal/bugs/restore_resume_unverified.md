# `restore --resume` did not verify the backup

- **Found by:** an independent tester (a model).
- **How it showed:** After 4 KiB of a part became zeros, a resumed restore exited 0 with half of the items absent.
- **Cause:** Verification was skipped once writing had begun, and a zero length counted as the end of a part wherever it was.
- **Fix:** Every run verifies the whole backup. The end marker must end the file. The blocks' offsets and checksums are read
  before the verification and required afterwards, so a part that changes during a restore, or during `--lost-shards`, fails it
  too.
- **Cost:** A resumed restore reads the whole backup again; not measured.
- **Test:** `RestoreTest.refusesAPartThatIsDamagedOrReplacedBeforeOrDuringAResumedRestore`.
