# The tests of each documented behavior

Names in capitals are [rules of the audit](audit.md#details-rules).

| promise | audit | tests |
| --- | --- | --- |
| P1: an acknowledged write is fsynced at two independent sites | `WRITE_NOT_VISIBLE` after each heal, `WEAK_ACKNOWLEDGMENT` | `SeedTest`, `UnloggedCommitTest`, `RecoveryTest`, `DiskFaultTest`, `LogRecoveryTest`, `PlacementTest` |
| P2: own writes, monotonic reads and causal order, across rebinding | `STALE_READ`, `FALSE_NOT_FOUND` | `SeedTest`, `CausalityTest`, `ContextTest`, `ClientTest`, `RespFailoverTest` |
| a scan or multi-get is one snapshot | `STALE_READ`, `FALSE_NOT_FOUND` | `SnapshotTest`, `RegressionTest`, `RespCommandsTest` |
| P3: readable with two groups down | `AVOIDABLE_READ_REFUSAL` | `SeedTest`, `AvailabilityTest`, `WitnessTest`, `StrandedWriteTest`, `RestartAvailabilityTest`, `AggregatorTest`, `TakeoverTest`, `PeerRouterTest`, `RoutingTest`, `RebindTest`, `PlacementTest` |
| P4: writable if, and only if, the survivors span two groups | `AVOIDABLE_WRITE_REFUSAL`, `WEAK_ACKNOWLEDGMENT` | `SeedTest`, `AvailabilityTest`, `WriteTest`, `CausalityTest` |
| P5: otherwise an error; a refused read is never "not found" | `FALSE_NOT_FOUND`, `UNKNOWN_VALUE` | `RecoveryTest`, `RoutingTest` |
| P6: replicas agree within 30 s of a heal | `NO_CONVERGENCE` | `SeedTest`, `RecoveryTest`, `StreamGapTest`, `BenchRunTest` |
| concurrent writes resolve alike everywhere; a write wins over its causal past | `VERSION_ORDER`, `NO_CONVERGENCE` | `CausalityTest`, `WriteTest` |
| a rejected write never appears | `REJECTED_WRITE_APPEARED` | `SeedTest`, `WriteTest` |
| a later write supersedes an indeterminate one; a retry takes effect once | `STALE_READ`, `UNKNOWN_VALUE` | `CausalityTest`, `WriteTest` |
| a deleted key stays deleted | `STALE_READ` | `CausalityTest`, `StoreTest`, `PurgeTest` |
| a write becomes visible although its dependency is down, and the dependency is refused | `WRITE_NOT_VISIBLE` with three groups down | `CausalityTest`, `OperatorCommandsTest` |
| tokens stay small, whatever the number of clients and sites | | `FenceTest`, `ContextTest`, `TokenCodecTest`, `WriteTest`, `TokenBudgetTest`, `TokenSizeTest` |
| a mass rebind or an overload does not take down the survivors | | `OverloadTest`, `RebindTest`, `ClientFrontendTest`, `BackpressureTest` |
| a stalled dependency holds up no other write | `WRITE_NOT_VISIBLE` in an outage | `CausalityTest`, `VersionSelectorTest` |
| a rebind needs no operator and no server state | `AVOIDABLE_READ_REFUSAL`, `AVOIDABLE_WRITE_REFUSAL` | `RebindTest`, `ClientTest` |
| a token is valid at every site, in both protocols and across topology changes | `PERMANENT_ERROR` | `RespCommandsTest`, `NodeLifecycleTest`, `TokenCodecTest` |
| an empty, old, damaged, full, stalled or failing disk gives no wrong answer, within the [limits](../docs/guarantees.md#limits-of-the-promises) | all, in the disk scenarios | `RestartGapTest`, `RecoveryTest`, `LocalClusterTest`, `NodeLifecycleTest`, `DataDirectoryTest`, `DiskFaultTest` |
| a damaged block costs only its range; a key survives while any replica has it, and is refused otherwise | all, in `DAMAGED_TABLES` | `StoreDamageTest`, `LogRecoveryTest`, `DamageTest`, `DamagedTableTest` |
| a returning replica serves unchanged keys and acknowledges writes before it has the changed rows, and passes on no old value | | `KeysFirstTest` |
| a damaged or unreadable log costs no intact write, and needs no operator | | `LogDamageTest`, `LogSalvageTest`, `SeedTest` |
| a rebuild resumes after a pause, a restart or a change of source | | `DamageTest` |
| the store stays near the compressed size of its rows, and frees dropped ones | | `StoreSpaceTest` |
| a full disk, a slow flush or a backlog of reads does not exhaust the heap | `UNEXPECTED_EXIT`, in the disk scenarios | `MemoryBoundTest`, `ParkedRequestsTest`, `DiskReadQueueTest`, `StoreTest` |
| missing volumes, two wiped disks and forced removals cause refusals, and volumes that return end them | all, in `MISSING_VOLUMES` | `ShardLossTest`, `MissingVolumesTest`, `CompatibilityTest`, `SeedTest` |
| neither a remount nor a full restart with clocks behind hides a lost write, and a shard that lost nothing needs no operator | | `ShardLossTest`, `FalseLossTest`, `SuperblockFileTest`, `SeedTest` |
| any number of wrong wall clocks is harmless, within the [limits](../docs/guarantees.md#limits-of-the-promises) | all, in `CLOCK_SKEW` and `MAJORITY_CLOCK_SKEW` | `ClockAndIdentityTest`, `ClusterClockTest` |
| a topology change keeps the guarantees, and survives crashes | all, in the topology scenarios | `ChangeStepperTest`, `ChangePlannerTest`, `ControlPlaneTest`, `TopologyCommandsTest` |
| no change deletes a copy before its replacement is durable; new failure groups apply at once | | `MoveTest`, `ChangeStepperTest`, `OracleSensitivityTest`, `SeedTest` |
| weighted homes are balanced with no slower write; the load on an outage's survivors is reported and lowered | | `HomePolicyTest` |
| a change that could lose writes needs `--force`; requests do not depend on the control plane | | `ControlPlaneTest`, `ChangeStepperTest` |
| a node of another cluster, or with another id, is never taken for the expected one | | `NodeIdentityTest`, `SeedSelectorTest` |
| a node that its peers hear is not removed as dead | | `NodeIdentityTest` |
| a reset of the control plane reuses no node id or epoch | | `NodeIdentityTest`, `ResetsTest`, `MapRulesTest` |
| a plan names each change of policy; lower protection needs an option | | `PolicyChangeTest`, `KeyspaceCostTest`, `TopologyCommandsTest` |
| a misspelled keyspace cannot escape a restriction to regions | | `MapRulesTest` |
| older clients get only what they decode; the feature level rises only when all nodes support it | | `WireVersionTest`, `FeatureLevelTest`, `MapRulesTest` |
| a torn Raft log is repaired; a damaged or dead voter is reported and replaced | | `VoterRepairTest`, `TornLogTailTest`, `StatusBuilderTest` |
| the control plane elects a leader after a crash at any step of a change of voters | | `VoterChangeCrashTest`, `VoterStepsTest` |
| a client fetches only the changed parts of a map; a site's node ids stay in few runs | | `ChunkedMapTest`, `NodeIdAllocatorTest` |
| `bench` compares all keys as of one instant | | `ClusterSnapshotTest` |
| a voter that has lost its disk is restored | | `ControlPlaneTest` |
| a backup is a causally consistent cut, with every write acknowledged before it | `STALE_READ`, `FALSE_NOT_FOUND`, `WRITE_NOT_VISIBLE`, in `BACKUP` | `BackupTest` |
| a damaged backup is detected; a restored cluster refuses old tokens | | `BackupDirectoryTest`, `BackupTest` |
| an import loses to later writes and deletes, resumes, and goes on past unwritable shards | | `ImportTest`, `PurgeHoldTest` |
| a restore replaces no newer data, and keeps restricted keyspaces in their regions | | `RestoreTest`, `LostShardRestoreTest` |
| `export` returns what `import` wrote; an invalid line is named | | `BackupTest`, `JsonLinesTest` |
| data, tokens and backups of an earlier release still open | | `CompatibilityTest` |
| a rolling restart fails no request | | `RollingRestartTest`, `RollingRestartReadinessTest`, `NodeLifecycleTest` |
| a node starts from an ahead-of-time cache, and without one that is missing, outdated or damaged | all, with `--aot-cache` | `AotCacheTest`, `AotTrainingTest` |
| `event_loop_cpu` reserves a CPU for the event loop | | `LoopAffinityTest` |
| a request that cannot succeed fails fast, and one that can does not | | `OutageTest`, `StartupResponderTest` |
| a running client recovers from moved nodes, keeps its site and its connections, and is quiet when idle | | `ConnectionTest`, `ClientTest` |
| TLS handshakes do not occupy a node's loop | | `ConnectionAcceptorTest` |
| the client uses the nearest replica and prefers its own site | | `RoutingTest` |
| Reads from a client's cache are causal, also through outages. Every fifth seed caches all keys | `STALE_READ`, `FALSE_NOT_FOUND` | `ReadCacheTest`, `CacheAdmissionTest` |
| Redis connections without a token are one session for each site, through pools, proxies and faults | `STALE_READ`, `FALSE_NOT_FOUND` | `SiteSessionTest`, `SharedConnectionsTest`, `server/resp/src/test/clients/run` |
| a batch is atomic | `STALE_READ` | `AtomicBatchTest`, `TransactionTest`, a third of the seeds |
| `SESSION RUN` keeps its token's session; nothing runs behind a failed import, and no write behind a refused `MULTI` | `STALE_READ`, `FALSE_NOT_FOUND` | `SessionCommandsTest`, `SharedConnectionsTest` |
| the Redis port replies as redis-server does, apart from the listed differences | | `RedisConformanceTest` |
| Redis clients cannot exhaust a node's memory or file descriptors | | `RespAdmissionTest` |
| Redis commands of a connection run in order; an `HSCAN` cursor fits a double and is valid on any node | | `RespCommandsTest` |
| bad input gets a distinct error and harms nobody else | | `BadInputTest`, `AdversarialRequestTest`, `InvalidContextTest`, `TokenCodecTest`, `RespParserTest`, the module `fuzz` |
| rights, TLS and signed tokens | all, with `--secure` or `--secrets` | `SecureClusterTest`, `RespSecurityTest`, `HttpPortTest`, `TokenCodecTest` |
| secrets rotate with no restart | | `SecureClusterTest`, `SecurityStoreTest`, `CertificateRotationTest`, `ControlPlaneTest` |
| passwords, keys, tokens and values are not logged | | `RespSecurityTest`, for the Redis port |
| a public address needs security or `insecure: true` | | `SecureClusterTest` |
| keys of 1 KiB and values of 4 MiB work | | `KeyTest`, `ClientTest`, `RespCommandsTest` |
| memory, file handles and disk use level off | `RESOURCE_GROWTH`, `UNEXPECTED_EXIT` | `BackpressureTest`, `SocketStreamTest`, `PeerConnectionTest` |
| `bench` fails on a wrong answer, or on replicas that differ 30 s after a heal | | `BenchRunTest`, `HistoryCheckerTest`, `ReplicaComparisonTest`, `ReportSummaryTest` |

## Details: Promises and their tests

Names in capitals are [rules of the audit](audit.md#details-rules). `SeedTest` checks P1 to P6 on a fixed range of simulator seeds, and
`OracleSensitivityTest` shows that it notices when a safeguard is removed.

| promise | audit | tests |
| --- | --- | --- |
| P1: an acknowledged write is fsynced at two independent sites | `WRITE_NOT_VISIBLE` after each heal, `WEAK_ACKNOWLEDGMENT` | `SeedTest`, `UnloggedCommitTest`, `RecoveryTest`, `DiskFaultTest`, `LogRecoveryTest`, `PlacementTest` |
| P2: own writes, monotonic reads and causal order, across rebinding | `STALE_READ`, `FALSE_NOT_FOUND` | `SeedTest`, `CausalityTest`, `ContextTest`, `ClientTest`, `RespFailoverTest` |
| a scan or multi-get is one snapshot | `STALE_READ`, `FALSE_NOT_FOUND` | `SnapshotTest`, `RegressionTest`, `RespCommandsTest` |
| P3: readable with two groups down | `AVOIDABLE_READ_REFUSAL` | `SeedTest`, `AvailabilityTest`, `WitnessTest`, `StrandedWriteTest`, `RestartAvailabilityTest`, `AggregatorTest`, `TakeoverTest`, `PeerRouterTest`, `RoutingTest`, `RebindTest`, `PlacementTest` |
| P4: writable if, and only if, the survivors span two groups | `AVOIDABLE_WRITE_REFUSAL`, `WEAK_ACKNOWLEDGMENT` | `SeedTest`, `AvailabilityTest`, `WriteTest`, `CausalityTest` |
| P5: otherwise an error; a refused read is never "not found" | `FALSE_NOT_FOUND`, `UNKNOWN_VALUE` | `RecoveryTest`, `RoutingTest` |
| P6: replicas agree within 30 s of a heal | `NO_CONVERGENCE` | `SeedTest`, `RecoveryTest`, `StreamGapTest`, `BenchRunTest` |
| concurrent writes resolve alike everywhere; a write wins over its causal past | `VERSION_ORDER`, `NO_CONVERGENCE` | `CausalityTest`, `WriteTest` |
| a rejected write never appears | `REJECTED_WRITE_APPEARED` | `SeedTest`, `WriteTest` |
| a later write supersedes an indeterminate one; a retry takes effect once | `STALE_READ`, `UNKNOWN_VALUE` | `CausalityTest`, `WriteTest` |
| a deleted key stays deleted | `STALE_READ` | `CausalityTest`, `StoreTest`, `PurgeTest` |
| a write becomes visible although its dependency is down, and the dependency is refused | `WRITE_NOT_VISIBLE` with three groups down | `CausalityTest`, `OperatorCommandsTest` |
| a batch is atomic; transactions are linearizable | `STALE_READ`, `NOT_LINEARIZABLE` | `AtomicBatchTest`, `ConsensusTest`, `TransactionSeedTest` |

[An index](test-index.md) names the tests of the other documented behavior. Latency, throughput, token sizes and rebind times are [measured](../docs/performance.md), not tested.
