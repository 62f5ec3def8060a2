# The overload after a heal

*Problem.* At high rates, the seconds after the main job's heal are worse than its outage.

## Evidence

One run had 12 nodes and the generator on 10 cores: 110,000 operations a second, `--key-scale 0.3`, and an outage of 23 s. It had no violation and 225,970 avoidable
refusals, nearly all `OVERLOADED`. The replicas converged after 9.2 s. The threads' times are from `/proc/PID/task/TID/schedstat`, in cores.

| second after the heal | -1 | 1 | 3 | 5 | 7 | 11 | 14 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| inside the budget, % | 96 | 23 | 2 | 0 | 0 | 15 | 96 |
| compilers of the 5 returning nodes | | 3.5 | 2.5 | 1.9 | 2.7 | 5.3 | 1.2 |
| optimizing compilers of the 7 survivors | 0.3 | 0.2 | 0.5 | 2.9 | 1.8 | 0.3 | under 0.1 |
| survivors' loops: running | 1.7 | 1.7 | 1.7 | 1.7 | 1.4 | 1.0 | 1.2 |
| survivors' loops: waiting for a CPU | 0.03 | 2.0 | 3.3 | 3.8 | 3.6 | 2.0 | 0.1 |
| generator's loops: running | 1.5 | 1.0 | 1.1 | 0.6 | 0.9 | 0.8 | 1.5 |
| generator's loops: waiting for a CPU | 0.04 | 1.9 | 1.8 | 2.3 | 1.9 | 2.1 | 0.3 |

- The compilers take the CPU from the loops, although they run at nice 5. The misses begin before any catch-up, and end when the compilers finish.
- The survivors compile again from second 4, for about 10 CPU seconds. Which methods are deoptimized is not known.
- The first refusals, in seconds 3 and 4, are all at returning nodes, although those have answered almost no request yet. By reading, `Operation` keeps such a node's `OVERLOADED`
  as its cause, and `LoadShedder` can fail the operation while a survivor is only congested.
- One node left the frontier as a laggard, 8 s after the heal, with the minimum backoff of 2 s.

The overload after a pause, with warm JVMs, was not examined.
