# Code review

A model that had written none of the code read `storage`, `server`, `control`, `resp`, `client.transport` and `protocol`
against the contracts in `protocol.host` and against what Netty, Ratis, RocksDB, Redis and Linux do. Netty's
`AbstractBootstrap` and Ratis's `AtomicFileOutputStream` were read in source. The rest was checked from knowledge of the
libraries, with no experiment. A [second review](#second-review-against-the-sources) read the sources and ran experiments.

## Faults

All were found by reading. None was seen in a run, so the effects are inferred unless a test is said to have failed.

| Assumption | What is true | Effect | Fix | Test |
| --- | --- | --- | --- | --- |
| A connect's listener runs on the loop | If no socket can be created, as at the limit of open files, Netty runs it on a global thread, with an unregistered channel | A peer connection released a buffer that the loop was writing. A client connection threw before it told its engine | `Sockets.connectSocket` | `SocketsTest` |
| No message is overtaken by one of a later lane, and any may outlive a restart of its sender | The server's lanes are independent, and it closes all connections of an earlier start | The simulator never ran orders that the server produces | One `Lane` for both; `PeerNetwork` states the real contract | 1,000 new seeds, no violation |
| Staged records are bounded | Heartbeats were exempt | An idle node with a stalled or full disk fills its heap | `StreamFollower.hasMemoryFor` | `StreamFollowerTest`, which failed before |
| Replay settles as it goes | Not while the frontier had a cap | A restart during an outage holds the whole log on the heap, and with a large log fails at every start | Replay settles what needs no handoff | `ProtocolNodeTest`, which failed before |
| An entry's byte count bounds its encoding | It ignored caps | Some hundred writes with thousands of caps exceed a frame of the log, and stop the node | `Context.getByteCount` | `CodecTest` |
| No setting weakens a guarantee | Nothing compared `max_version_age_micros` or `max_clock_ahead_micros` between nodes | A purged delete can be undone | The peer hello carries both | `PeerConnectionTest` |
| Any positive protocol setting works | A large chunk exceeds a frame of the log, and a short timeout expires between ticks | The node stops, or never stays live | `ProtocolConfig` refuses them | `NodeConfigFileTest` |
| `AtomicFileOutputStream` is atomic | `close` installs the file even after a failed write, and no directory is fsynced | After a full disk, a voter cannot load its snapshot | `Disk.replaceFile`; secrets and the local cluster's state are now renamed durably too | `DiskTest` covers `replaceFile` only |
| A cursor's read always calls back | Not after `close` | A backup command counts against the node's limit of 256 for good | A timeout | none |
| ENOSPC has a fixed text | glibc translates it | A full disk stops the node, which should wait | `bin/causalkv` sets `LANGUAGE` | none: it needs an installed translation |

`ControlPlaneTest` failed once at a load average above 100. It stopped a second of three voters as soon as a wiped one had
a directory, which is before that one has the log, and Raft then rightly has no majority. This cause fits the log but
was not reproduced. The test now waits for the log.

## Suspected, and found correct

- A torn or recycled log frame is never taken for a valid one: frames are aligned, salted and numbered.
- Ingestion needs no WAL, and a manifest that lost its tail is caught by the checkpoint's store sequence.
- A row that the cache marks as verified is the newest, across spills, clears, frozen generations and purges.
- A client cannot name a partition listing's cache key: `Key.fromEncoded` refuses the bit that marks it.
- A late hello cannot reorder a lane, since its connection carries no message.
- Clients verify host names, which is Netty 4.2's default. Nodes do not, by design.

## Open

- A follower may hold 3 times `max_unsettled_bytes`, half of it again in staged records, and up to as much in backlogs:
  4.5 times in all. `NodeSizing` allows a quarter of the heap for it. A node that cannot settle because its disk is
  nearly full could therefore exhaust its heap under sustained writes. Not measured. A lower limit also limits throughput.
- A context may have 4,096 caps of 8 KiB each in memory, from about 32 KiB on the wire. Writes are now charged for
  that, but parked reads are limited only by their number.

## Design

A get is `ClientConnection`, `ProtocolNode`, `GetService`, `ReadPrecondition`, `VersionSelector` and `ReadResult`, and a put is as short; nothing
needed restructuring. `duplicates` found identical lines only in picocli fields and constructors. Reading found more: three
copies of binding a port, two of connecting, two of "cache, else disk", two of refusing a missing dot, and two of the
lane rule. Each now exists once.

Two frame splitters remain, the server's `FrameInput` and the client's `StreamDecoder`. The server pulls frames within a
time budget and the client has them pushed. Both are on the hot path, so they were left alone.

## Follow-up

The changed wait in `ControlPlaneTest` was checked by someone other than its author: the final assertion is unchanged,
and still needs the restored voter's vote. Local clusters now set `max_unsettled_bytes` to at most a sixth of the heap.

## Second review, against the sources

Another model that had written none of the code read it against these sources.

| Source | Parts |
| --- | --- |
| RocksDB, tag v11.8.1 (the version in use) | `db/external_sst_file_ingestion_job.cc`, `db/error_handler.cc`, the ingestion path of `db/db_impl/db_impl.cc`, `file/sst_file_manager_impl.cc`, `IOError` in `env/io_posix.cc`, `utilities/merge_operators/max.cc`, the status mapping in `java/rocksjni/portal.h` |
| Ratis 3.3.0, source jars | `RaftServerImpl`, `VoteContext`, `LeaderStateImpl`, `FollowerInfoImpl`, `LogAppenderBase`, `GrpcLogAppender`, `RaftLogBase`, `SegmentedRaftLog`, `SimpleStateMachineStorage`, `MD5FileUtil`, `AtomicFileOutputStream` |
| Netty 4.2.21, source jar | `SingleThreadIoEventLoop`, `ServerBootstrap` |
| Netty 4.2.8-SNAPSHOT, since the other jars' sources were not available | `EpollIoHandler`, `SingleThreadEventExecutor`, `ByteToMessageDecoder`, `SslContextBuilder` |
| Linux | Debian 12's `open(2)`, `fsync(2)` and `fcntl(2)`, and a full ext4 volume |
| Redis clients, run against a node | the table below |

### Mismatches

| Assumption | What is true | Effect | Fix | Test |
| --- | --- | --- | --- | --- |
| Clients treat an `HSCAN` cursor as text | Many parse it as a 64-bit integer or a double | Three of six client libraries could not scan a hash with fields of 14 bytes | `ScanCursors` | `RespCommandsTest` |
| A Raft leader sends the log to a voter that restarts empty | After a refused heartbeat it stays at the old match index, and goes back only when a new entry is refused. The voter then votes as soon as it has the first entry | A wiped voter had no log after 2 idle minutes, so the group tolerated one failure less than it reported | The leader removes it and adds it as a new voter | `ControlPlaneTest`, which failed before |
| `getCurrentPeers` returns committed voters | It returns the new ones once the joint configuration is appended | A change was complete while the group still needed the previous voters. Stopping one then left it with no leader | `RaftMember.hasCommittedVoters` | `ControlPlaneTest`, which failed with only the previous fix |
| A snapshot's digest file is written atomically | It goes through `AtomicFileOutputStream` too, and one unreadable digest makes Ratis ignore all snapshots | After a full disk, a voter starts without its snapshot | `Disk.replaceFile` | only that the file loads |
| RocksDB resumes after any lack of space | Only after ENOSPC. EDQUOT in the background is fatal, and each later ingestion returns its text | The node repeats the flush for good, even after the quota is raised | The node stops | `WriteErrorTest`, with a constructed error; no real quota was used |
| The ephemeral ports start at 32768 | The range is a kernel setting | A local cluster's stopped node lost its port | `NodePorts` reads the range | `NodePortsTest` |

| Client | Before: a scan of 300 fields | After |
| --- | --- | --- |
| go-redis 5 | `strconv.ParseUint: value out of range` | all fields |
| node-redis 4.7.1 | `ERR invalid cursor`, since it rounded the cursor | all fields |
| phpredis 5.3.7 | the first page only | all fields |
| node-redis 5.12.5 (RESP2 and RESP3), ioredis 6.2.0, redis-py 4.3.4, Lettuce 7.9 (two fields) | all fields | all fields |

A cursor cannot hold a field, so three designs were considered. A prefix of the field needs no state, but a page could
end only where the prefix changes, which makes one page of a hash such as `message:000123`. A table on each connection
breaks pools. A digest of the last field, with a cache on each node and a search on a miss, works anywhere. The cache
holds the last field and not the next one: another scan may have cached a next field before which one was inserted.

### Confirmed

- Ingestion links the file, syncs it and syncs the directory before it edits the manifest, and refuses while a
  background error stops the database. It needs no WAL. Repeating it is harmless, since the same rows are merged again.
- `max` compares operands as unsigned bytes, which `RowCodec` makes the order of `Version.compareTo`, and returns the
  existing value on a tie. No loop seeks again after an iterator became invalid, so `status()` still has its error.
- After ENOSPC RocksDB retries every 5 s, once 4 MiB are free, or the size of the failed compaction.
- A node under 2,500 writes a second on an ext4 volume that was filled to the last block, during a topology change,
  waited for 34 s and rejoined 1.1 s after space returned. The change completed meanwhile.
- `O_DSYNC` covers the metadata that a read needs, and every rename is followed by an fsync of the directory. The log
  does not use `fallocate`.
- `NodeLoop.run` has the steps of Netty's loop, and its deadline is in the ticker's time base. A failed `accept` pauses
  the port for 1 s and does not spin. `MERGE_CUMULATOR` takes ownership of both buffers.

### Left as it is

- A process that opens its own data directory twice loses the `fcntl` lock when the second attempt closes its
  descriptor. A node opens it once; only tests do that.
- Ratis syncs no directory after it replaces its term and vote, and a voter on an old disk votes with its old log. A
  new leader therefore compares its state with every node's map before it commits anything.
- Ratis refuses an entry above 4 MiB, and an entry is the whole state.

### Design

`duplicates` lists 236 pairs. The 12 with identical lines are picocli fields and constructors, and the others that were
opened are runs of field declarations. Reading found the deletion of a directory tree and the atomic replacement of a
file written twice; each now exists once. One public method had no caller, and 13 with names of one word were renamed. `HSCAN` has its
own file.

`CompatibilityTest` opens the data directories, Raft log, tokens and backup of a cluster that release 0.1.0 wrote and
that was killed with writes only in its logs. Its clock was set back by 1,000 days, so the tokens are never in the future.

## Third review: seven late commits

A model that had written none of them read these commits with the code around them. It ran no experiment for them.

| Commit | What was examined | Result |
| --- | --- | --- |
| `cadbed0`, settling in steps that follow the arrivals | a table that shrinks, the first call after replay, and a full store | **A fault.** No step runs while the store is full, so the next one was three times all arrivals since then. It merged the whole backlog in one iteration of the loop, past the store's limit. `8fa725f` bounds the step |
| `275ff4f`, advancing cluster time | the index of the majority for even and odd counts, missing samples, and oscillation | Correct. A majority includes a correct clock, and queueing only lowers a sample, so the target is never ahead of every correct clock. Only an agreeing majority sets the time back |
| `9b021a7`, holding 512 KiB for a failing peer | messages dropped during a handshake that then succeeds | Correct. A larger message is still accepted first. A dropped append is a gap, and a transfer repeats its last chunk until the peer sees the gap |
| `8c055c8`, shorter queues in the client | that every branch of `handleShedAttempt` leaves a timer or an outcome, and that a failed write stays indeterminate | Correct. A link without a connection keeps its overflow count, which shortens its queue for two windows after it reconnects |
| `ba6a122`, equal shares for sites of different sizes | later changes of such a cluster | Correct, and a change that invalidates no replica set moves nothing between sites. Any other change weighs sites by their node counts again, which the docs did not say |
| `8257ad5`, drawing sessions in groups | lost or duplicated sessions, and the distribution | Correct. With at most 16 idle sessions, each is used once before any is used again |
| `7057222` | the text against `SplitRouter` | Correct; the code was only formatted |

The checker's blind spot for concurrent deletes stays. A "not found" could soundly inherit the intersection of the
causal pasts of all deletes that can explain it. But the checker gives each read one source, and an intersection is not
a path in its graph, so every stage would change. docs/history-format.md states the limit, and
`inheritsNothingFromOneOfTwoConcurrentDeletes` shows the case.

## Fourth review: the product changes after `982c356`

A model that had written none of them read the diff, with RocksDB's rate limiter and property documentation and Netty's
epoll loop. It ran experiments only for the ahead-of-time cache and for the two fixes.

| Change | What was examined | Result |
| --- | --- | --- |
| switch to leveled compaction | what the check counts as the store | **A fault, fixed.** It used `total-sst-files-size`, which includes the replaced tables that an open cursor keeps. A full compaction during a catch-up could restart a node whose store took a third of its disk |
| ahead-of-time cache | Ctrl-C during the training run | **A fault, fixed.** The JVM exits with status 130, which the launcher took for a failed run. It marked the build as having no cache, and started the benchmark. `bench` has since stopped creating the cache |
| ahead-of-time cache | two concurrent creations, damage at four offsets, truncation, four collectors, a heap of 40 GB | One process trains and the other waits. The JVM logs errors for a file that it cannot use, and runs without it |
| paced compaction | close, ingestion, reads, and a rate that falls while requests wait | Correct in these: table files are written without the limiter, client reads are not charged, and waiting requests get partial grants. **The review missed a fault** that a load test found: paced leveled compaction fell behind and filled the disk. It is no longer paced |
| paced reads (since removed), polling loops | order, a timer that fires after the close, and the time estimate | Correct. A write to a closed channel releases its buffer. Pings, from which the time comes, are not paced |
| `event_loop_cpu` | threads that a loop starts, child processes, and a restart within the process | Correct. An inherited mask is replaced within a second, and no loop starts a process |
| merging the frontier's timestamp into a cap | safety, progress, and the merges at site and cluster level | Correct. It only lowers limits, and the timestamp waits at most half a timeout at each level. Seed 4085541 contradicted two sentences of docs/protocol.md, which now name the exception |
| split of `Operation`, limit for convergence, tests | equivalence with the old code, and weakened assertions | No difference in behavior from the split, and no assertion was weakened |

Known and left as they are:

- Nodes do not coordinate the restart with leveled compaction, so two replicas on equally full disks can restart together.
- At a start, the output of a compaction that a crash interrupted counts as part of the store. A store above a quarter of
  its disk may then get leveled compaction until the next start.
- `create-aot-cache` does not replace a damaged cache, and `causalkv --help` does not list it.

At `da3a580`, a user other than root followed the README in a fresh clone on two cores: the demo, the commands, and the
Java example on Java 17. All worked, as did `create-aot-cache` and `event_loop_cpu`.
