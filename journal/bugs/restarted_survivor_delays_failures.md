# After overlapping outages, every write of an unwritable shard took 2 s to fail

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** A replica was killed, then its two peers, and it restarted. For as long as the peers were down, each write took 2 s to fail instead of 250 ms.
- **Cause:** The survivor cannot resume its stream without a peer, and answered `RECOVERING`. A client takes that for a node that is starting, and waits.
- **Fix:** From three failure timeouts after its start, a node with a closed stream answers `NOT_ENOUGH_REPLICAS` while no peer of the shard is responsive.
  Only the code of a refusal changes, and both codes are retryable, so no answer can become wrong. With one status from a peer, the code is `RECOVERING` again.
- **Cost:** Such a write no longer waits 2 s for a peer that has been down for seconds and has not opened its port. With a survivor that has not restarted, it never did.
- **Test:** `RestartedSurvivorTest`, which also covers writes during restarts.
