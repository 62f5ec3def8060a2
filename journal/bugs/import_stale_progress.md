# A leftover progress file made an import succeed without writing

- **Found by:** an independent tester (a model).
- **How it showed:** Machine B finished an import that was killed on A. A later import of that file on A printed `Imported 10000
  items` and wrote nothing.
- **Cause:** Any finished hold that the progress file named counted as a result that this machine had not reported yet.
- **Fix:** The file gets a mark just before the process finishes the part. Only that mark, for the latest import of the file,
  makes a run report without writing. The deletion of the file is synced.
- **Cost:** None.
- **Test:** `ImportInputTest.beginsANewImportDespiteTheProgressOfOneThatAnotherMachineFinished`,
  `refusesANamedImportThatAnotherMachineFinished` and `onlyReportsAnImportThatWasInterruptedAfterItFinished`.
