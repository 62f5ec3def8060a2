# Large status commands exhausted the heap

**Found by** an independent tester (a model), on node processes.

**How it showed.** A user with only a read right pipelined `cluster-status` commands with payloads of 15 MiB, and a node with a heap of 192 MiB
exited.

**Cause.** Up to 256 running commands kept their payloads, which nothing counted.

**Fix.** The payloads of all running administrative commands are limited to 16 MiB. The status commands, which any user may run, refuse a payload, so
they cannot use up that limit.

**Cost.** A command beside others with large payloads can get `OVERLOADED`.

**Test.** `AdminRegistryTest`, `HttpPortTest.refusesAStatusCommandWithAPayload`.
