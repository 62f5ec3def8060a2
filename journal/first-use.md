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
