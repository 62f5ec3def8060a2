# A metric had no description

**Found by** an independent tester (a model), on node processes.

**How it showed.** `causalkv_poll_interval_seconds` had no `# HELP` line.

**Cause.** The description was stored under the internal name, in microseconds.

**Fix.** It is stored under the exported name.

**Cost.** None.

**Test.** `HttpPortTest.describesEveryMetric`.
