# Commands exited with 0 when their output could not be written

- **Found by** an independent tester (a model).
- **How it showed:** on a full disk, `get KEY > FILE` left an empty file and exited with 0, as for an absent key.
- **Cause:** `PrintWriter` and `System.out` only record an error, and nothing asked them.
- **Fix:** every command checks both before it exits, and fails with 1.
- **Cost:** a command whose reader closes the pipe early, as `head` does, may exit with 1.
- **Test:** `CausalKvCommandTest.failsIfItsOutputCannotBeWritten`, and `/dev/full` in `SessionCommandsTest`.
