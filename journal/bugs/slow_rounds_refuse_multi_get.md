# A multi-get of hot keys is refused if each round takes over a second

- **Found by:** an independent tester (a model), in the simulator. It was not run on node processes.
- **Status:** open. No fix was tried.
- **Symptom:** one session writes two keys in turn. A client whose round trips take 1.1 and 1.5 s reads both, and gets `SNAPSHOT_CONTENDED` after 8 rounds.
- **Cause:** a node keeps older versions for only one second. A later repeated get returns a newer version, which invalidates the other key's result.
  This needs a timeout above the default of 5 s. A single delay of up to 2 s did not cause it, and no execution is known in which a scan needs 8 rounds.
- **Test:** `SnapshotRoundLimitTest`, which is expected to fail.
