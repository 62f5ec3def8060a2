# A delayed first reply backdates a client's first writes

Open.

- **Found by:** a model, in a search for the mistake of [another bug](pause_backdates_redis_write.md). It is shown with the engine and fake nodes, and was not tried on node processes.
- **Symptom:** The seed's reply took 1.5 s. A put that began 1.2 s after the connection had a version from 1.19 s before its start. An import allows for 1 s, so one that began just before the put would overwrite it.
- **Cause:** `ClusterView` starts from the lower bound of its first sample, however wide that is. `Router` sends a write as soon as there is any estimate. The next answer of an available node corrects it, usually a round trip later.
- **Fix, not tried:** Until a sample has taken under 0.5 s, a write waits for one that was requested after the write began.
- **Test:** `FirstTimeSampleTest`, which is expected to fail.
