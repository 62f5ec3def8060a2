# Do the tests of 0.1.0's faults fail without their fixes?

Twenty-five faults of commit 305a098 lost data, gave a wrong answer, exposed data or ended a node. Most of their tests were
written together with the fix, so nothing showed that they detect the fault. Each was therefore run in one of two ways.

- **Release:** today's test was compiled against the jars of 305a098. Test methods and calls that need newer interfaces were left
  out, and the fixtures were adapted.
- **Reverted:** where the test itself needs newer interfaces, it ran on today's code with the named rule removed.

| fault | test | run | failure |
| --- | --- | --- | --- |
| a flipped bit at two replicas, and a wiped third | `DamagedTableTest` | release | a key is not found |
| all replicas start without their volumes | `MissingVolumesTest` | release | `status --check` passes |
| an old disk while its peers are down | `RestartGapTest` | release | stale values, in 9 tests |
| a resumed restore overwrites newer data | `RestoreTest` | reverted: versions from before the start | a deleted key returns |
| a member leaves with writes that are ahead of the clock | `ChangeStepperTest` | reverted: the barrier from received positions | the member is dropped early |
| and a refused bulk connection | `WriteTest` | release | the write is reported as rejected |
| Redis pools, shared connections and proxies | `SharedConnectionsTest` | release | stale reads with Jedis, Lettuce and HAProxy |
| commands behind a failed import or a refused `MULTI` | `SessionCommandsTest` | release | they run |
| no `SESSION RUN` | `SessionCommandsTest` | release | the command is refused |
| a half-closed Redis connection | `RedisConformanceTest` | release | replies and writes are missing |
| a removed authority stays trusted | `CertificateRotationTest` | reverted: reloading when only `ca.pem` changes | its connection stays open |
| and an expired certificate, or a renewal that keeps the key | `CertificateRotationTest`, `SecurityStoreTest` | release | the node starts; the key is the same |
| a cleartext password, and readable files | `SecureClusterTest`, `DataDirectoryTest`, `BackupDirectoryTest` | release | the client connects; the mode is 0644 |
| a misspelled keyspace or a restore escapes a restriction to regions | `MapRulesTest`, `RestoreTest` | reverted: both checks | both are accepted |
| trusted contexts and unsigned tokens | `InvalidContextTest`, `SecureClusterTest`, `RespSecurityTest` | release | other keys become unreadable; `Compact` needs no right; a Redis token is invalid in Java |
| Redis clients exhaust a node | `RespAdmissionTest` | release | the node exits under deep pipelines; connections are reset at the descriptor limit; local requests are not counted |
| a leaving member is a write's second copy | `MoveTest` | release | the write is acknowledged |
| another cluster's node at a dead node's address | `NodeIdentityTest` | reverted: the cluster id of a hello | the foreign map is adopted |
| a live node is taken for dead | `MoveTest` | release | its copy is deleted early |
| and the causes of that | `NodeIdentityTest`, `BadInputTest`, `ChangeStepperTest` | reverted: the peers' evidence; reserved connections; a wiped member is no source | each test fails for its rule |
| an older topology file lowers protection | `TopologyCommandsTest` | release | the file is applied |
| an import reverts later writes | `ImportTest` | reverted: versions from before the start | deleted keys return |
| a backup in an Arabic locale | `BackupDirectoryTest` | release | the manifest is rejected |
| a whole hash is no snapshot | `DistantHashTest` | release | reply 5 is returned with message 4 |
| a read after a forced removal | `ShardLossTest` | release | a stale read |
| writes within a new failure group | `MoveTest` | release | the write is acknowledged |
| a token after a large multi-get | `TokenSizeTest` | release | it exceeds its limit |
| a reset reuses a node id | `NodeIdentityTest` | reverted: the map's next node id | id 3 is assigned again |

With a leaving member counted as a second copy again, `simulate --scenario TOPOLOGY_CHANGE --first-seed 56100000 --seeds 300`
fails 20 seeds: 19 with `NOT_DURABLE` and one with `COPY_DESTROYED`. With the rule it fails none.

## What this found

`RespCommandsTest.readsAHashOfSeveralPagesFromOneSnapshot` passed on the release. Without WAN delay, two writes do not commit
between two pages. So did the first version of `DistantHashTest`, whose reads took 24 ms. It now chooses a key that the reader's site lacks.

## A suspected regression that was none

A script that cuts the leader's power during `replace-node --no-wait` once timed out while it waited for a joining member. The
command does not block longer than it did. In one run each, it returned 3.8 s after the map with the new node, and 5.1 s after it
at 305a098; that time includes starting the local node and listing the nodes. The last map that the script can use ended 2.1 and 3.1 s later, so a
loaded machine can miss it with either version. The unchanged script then ran to its verdict, and found no refusal.

## Details: Scripted tests

`ScriptedCluster` runs a fixed sequence of faults and operations under the same oracle. `CausalityTest`, `RecoveryTest`
and `ClockAndIdentityTest` replay faults that other stores have had. `RegressionTest` and `CompoundFaultTest` have scripts for the faults
that seeds have found, and `PurgeTest` one for each rule on purged tombstones. `MoveTest` times faults to the steps of a change.
`SeedTest` runs the first 300 seeds and checks that they are reproducible.
