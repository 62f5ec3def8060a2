# A saturated node that was starting kept reads from their last resort

- **Found by:** a model, by reading. It is shown with the engine and fake nodes, and was not tried on node processes.
- **Symptom:** Two replicas lagged, and the third was starting and slow. Of 8,000 reads 3 failed, and a later one took 3.2 s, although either laggard could have answered.
- **Cause:** A read asks a laggard as its last resort only after a whole pass. `QueuePolicy.waitForCapacity` restarts a pass that has only a saturated, unavailable node left, so the pass did not end.
- **Fix:** That restart counts as the end of the pass.
- **Cost:** A laggard may answer a read that the starting node could have answered a moment later, with a newer value.
- **Test:** `ReturningNodeTest.readsFromALaggingReplicaBesideASaturatedNodeThatIsStarting`.
