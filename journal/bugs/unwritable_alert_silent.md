# `CausalKvKeysNotWritable` was silent while every write failed

**Found by** an independent tester (a model), on node processes.

**How it showed.** With two of three sites down, all puts failed and no critical alert fired.

**Cause.** The survivor refuses with `ISOLATED` before it checks its replicas, and the rule selected only `NOT_ENOUGH_REPLICAS`.

**Fix.** The rule selects both.

**Cost.** It also fires if a node refuses other requests as isolated for two minutes.

**Test.** `HttpPortTest.followsAnOutageUntilTheNodeIsIsolated`, which reads the rule and does not run Prometheus.
