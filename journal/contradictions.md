# Contradictions in the documents

A model listed these at c407f588, and another checked each against the code. P1 to P6 are the [promises](../docs/guarantees.md), and none was
weakened. **Open** means that the system still falls short of one, and that the documents now say so.

| | contradiction | finding and resolution |
| --- | --- | --- |
| 1 | "Never stale" against stale reads after old disks | A node now detects an old volume alone. **Open** for some images of a whole machine, and for two lost disks. `Session` names the exceptions, and the README's example no longer says "never". |
| 2 | A write is visible only after its dependencies, but shows while they are unreadable | Visibility may neither stall nor skip the dependency, so the write shows and the dependency is refused. The guarantees state both cases. |
| 3 | "Nothing stalls" against hidden writes | [Fixed](bugs/write_above_cap_stays_hidden.md) at feature level 3 for writes above a cap. The absolute claim is gone; the simulator's result has what still fails. |
| 4 | "Its other reads and writes go on", and limits that the guarantees omitted | The limits now list 32 and 256 dependencies, full tokens, overload, 8 rounds, new shards, other users' tokens, suspended clocks and accepted losses. **Open** against P3. |
| 5 | Convergence in 30 s against 37 s measured | **Open.** P6 keeps its bound, and the limits give the misses. A catch-up's time grows with the changed keys, so no small fix exists. |
| 6 | P3 permits no avoidable refusal; three kinds listed, four counted | **Open.** The list names them as shortfalls and adds the missing kind. Verification gives the rate with all seven counters, since each is a read whose session's past a healthy replica held. |
| 7 | Writable "only if", "if and only if", and a quorum of three groups | The quorum is no conflict. P4 is the stronger promise. `GroupQuorum` needs three groups only of five or more, so two failed groups leave it whenever a key has two independent survivors. |
| 8 | The changelog's unconditional claims on overlapping outages and old disks | They refer to the limits. Old volumes are as in 1. |
| 9 | `DATA_LOST`: rewritten keys, and "permanent" | `LossMonitor.isBounded` refuses rewritten keys after a full restart. The guarantees and the remedy say so. "Permanent" is defined: a retry alone does not help. |
| 10 | Wrong clocks refuse nothing, but `VERSION_AHEAD` blames them and NTP is required | **Open** for [a half that restarts ahead](bugs/token_from_future_after_restart.md). The guarantees, the error and the deployment page name that case. |
| 11 | Every step of a topology change keeps the guarantees | The page refers to the limits, and names forced steps and replaced replicas. The limits name nodes that lack new groups. The audit still does not judge availability during a change; the simulator does. |
| 12 | Tokens under 1,024 characters; 35 or 50 writes | The bound is that of exports. `SESSION RUN` returns a longer token because it is the only record of what has run. 740 bytes hold about 50 writes, or 35 with sort keys. |
| 13 | Old tokens keep working, but unsigned ones are refused | The changelog names the exception, which its upgrade step covers. |
| 14 | "Cannot forge" against the security page | The security page is right: a writer can invent dependencies for its readers. The changelog now agrees. |
| 15 | TLS on every port, but `RECOVERING` without it | `StartupResponder` sends a constant and reads nothing. The security page says so. |
| 16 | Failure within 250 ms, or usually | Usually: the client waits for distant survivors. The client's page links to the count. |
| 17 | Refusals for 3 s, against 7 and 13 s | **Open.** The 3 s are for detection. The limits add the measured times of restarts. |
| 18 | Quotas of 16 MiB or a sixteenth, and 3 or 3.5 times | A sixteenth, and only at feature level 2. Replication stops at 2.5 times `max_unsettled_bytes` (`DurableState`). All pages agree. |
| 19 | At most 9 peers, but 339 dialed | Nine share a shard. The others include aggregators, relays and witnesses. The capacity plan has both figures. |
| 20 | 0.1.0 names three builds | The documents name earlier builds by commit. The Maven version is unchanged, so that applications' builds keep working. In source comments, 0.1.0 is the release of feature level 1. |

The README's count of failed seeds omitted the scenarios that run only on request, and its refusal rate omitted two counters. Both figures are now only in
[verification](earlier-verification.md#the-simulators-result), with their scope.
