# A delayed first reply backdated a client's first writes

- **Found by:** a model, in a search for the mistake of [another bug](pause_backdates_redis_write.md).
- **Symptom:** A proxy delayed the seed's reply by 4 s. The first put then had a version from 4 s before its start, and lost to an import that had begun 2 s before it.
- **Cause:** `ClusterView` starts from the lower bound of its first sample, however wide that is. `Router` sent a write as soon as there was any estimate.
- **Fix:** The engine has an upper bound on cluster time too. A write waits until the estimate is at most 0.5 s below that bound at the write's start (`isTimeAccurate`).
  The next sample normally ends the wait. If all replies are slow, the estimate itself passes that time. The estimate and the bound are unchanged, so no expiry moves.
- **Cost:** If no round trip of a client takes under 0.5 s, each write waits for the excess. A Redis write without `AT` is dated at its contact time, which waiting does not raise, so it needs a sample of under 0.5 s.
- **Test:** `FirstTimeSampleTest`.

| client, on node processes | version minus the put's start | lost puts |
| --- | --- | --- |
| 0.4.0 | -3,998 to -4,003 ms | 3 of 3 |
| with the fix | 5 to 11 ms | 0 of 3 |

## The same mistake elsewhere

In a site of several nodes, the Redis port's engine can take its first sample from another node. These were found by reading, and were not tried on node processes:

| use of the estimate | change |
| --- | --- |
| the version of a Redis write | the rule above |
| `SESSION TIME`, from which the packages of 0.4.0 date a write | its health check applies the rule |
| whether a `SESSION RUN AT` may have been abandoned, and the frontier that a `DEL` awaits during an import | they use the upper bound. No test separates it from the estimate |

The command line's writes use the Java client. An import subtracts the time until its reply's arrival, so a delay only lowers its versions. `SESSION PREPARE` reads the node's own clock.
A low estimate shortens a transaction's deadline and lowers a session's start time, which can only cause a refusal.
