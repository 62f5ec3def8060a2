# The first start on a full volume failed if `java.io.tmpdir` was on it

- **Found by:** an independent tester (a model), on node processes.
- **How it showed:** exit status 1, with `cannot extract the RocksDB library to java.io.tmpdir`. A second start succeeded.
- **Cause:** a static initializer extracted the library before the reserve was released, and its failure was permanent for the process.
- **Fix:** the extraction is a method, which the start calls again after the release.
- **Cost:** none known.
- **Test:** `FullVolumeStartTest.loadsTheLibraryAfterAFailedPreload`.
