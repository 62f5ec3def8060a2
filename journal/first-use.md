# First use

The README and the guides were followed literally in a fresh clone, by a model that had written none of the code.

## What was run

| trial | result |
| --- | --- |
| `demo` on 2 cores as an unprivileged user, from a clone and from the unpacked archive | passed, with 0 violations in about 21,500 operations each |
| `demo` ended by Ctrl-C during the start and during the outage | exits within 3 s, and leaves no process and no file |
| `demo` ended by SIGKILL during the outage | leaves no process; its directory in `/tmp` stays |
| the README's commands, and its Java example in a new Maven project on JDK 17 | as described |
| both examples; backup, restore, import and export; users, rights and rotation; `status`, `explain` and `rolling-restart` | as described |
| `topology add-node`, `replace-node`, `remove-node`, `set-keyspace` and `rebalance` on three sites | as described; changes that three sites cannot hold are refused with the reason |
| `cluster configure`, `node` and "Adding a machine" with TLS, on loopback | as described |
| 25 variants of `topology.yaml`, as editors and people save it | 21 give the expected result; the 4 invalid ones get the file, line and cause |
| a misspelled key, group and distribution in a workload | the file, line and cause, and the right spelling |

The systemd unit and the Dockerfile were not run.

## Findings

| finding | cause | change |
| --- | --- | --- |
| `bench --help` took 28 s on a busy machine | the launcher touched a heap of 6 GiB before printing the usage | `--help` gets the options of a short command |
| A client without TLS got only "the node closed the connection" from a secured node | a TLS port cannot answer in plain text | a connection without TLS that closes before any reply names TLS as a possible cause |
| A command on a stopped local cluster printed one socket error for each node | it connected without looking at the cluster's state | it says that no node is running, and how to start them |
| A short `import` or `backup` printed "0 of 2 items" above its result, if standard error was not a terminal | each phase drew its bar at once | the first bar appears after one interval |
| The README's links to `examples/` and `journal/` were broken in the archive | neither was packaged | both are |

Three more were fixed later.

| finding | cause | change |
| --- | --- | --- |
| `bench` touched its heap before it reported a typo in a workload | the JVM does that before any code runs | the launcher first runs `bench --dry-run` in a small JVM, which takes about 2 s on a busy machine |
| `explain` waited 10 s for a replica that had lost power | one timeout served all replicas | a replica that is not live gets 2 s |
| A `FORBIDDEN` write was indeterminate | a hedge was in flight, and that node's `users.yaml` may differ | the write waits for its other attempts |

## Second trial

Another model followed the guides in a fresh clone of c8acfe8, on 2 cores, as a new unprivileged user. Only the ports
and directories were changed.

| trial | result |
| --- | --- |
| `demo`, with the build | passed in 117 s, with 0 violations in 21,820 operations |
| the README's commands, both examples, the local cluster's faults, `status`, `explain`, backup, import and export | as described |
| a secure cluster: rights, `redis-cli` with TLS, `add-node`, `replace-node`, `remove-node` and `rolling-restart` | as described |
| the release archive with `cluster configure` and `node`, on loopback; YCSB; `placement`; `simulate` | as described |
| `bench` with the options for a small machine | passed, with 4.6% of the operations inside the latency budget |
| `bin/mvn verify` at 1296d13 | 863 tests passed in about 13 minutes |
| a rolling restart from 0.1.0 to fec1f68 under 3,000 ops/s, on 4 cores as root | 0 violations and no failed operation in 209,312 |

The README's Java example, the systemd unit and the Dockerfile were not run. Every link, class, option and monitored metric
that the pages name exists.

On 2 cores the demo's replicas agreed 22.7 s after the heal, and at two earlier commits after 26.7 and 31.1 s, the last
while other work shared the machine. Five JVMs start at once on cores that are already busy. The demo prints that time,
and passes even above 30 s.

## Details: Requests on the command line

- `scan` fails with `FRAME_TOO_LARGE` if its items exceed 64 MiB, and says how many fit.
- Each command adds its causal past to `--token-file` before it prints its result, under a lock on `.NAME.lock` in the same directory. If that fails, it exits with 1 and says whether it saved a write.
- A command fails if seeds of two clusters answer within a second. An unwritable standard output gives the exit status 1.
- The launcher sets `LC_ALL=C.UTF-8`, and refuses an argument with U+FFFD. It looks for a JDK in `JAVA_HOME`, on `PATH` and in the usual installation directories.
