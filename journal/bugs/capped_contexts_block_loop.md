# A read-only user took a node out of the frontier with 160 small gets a second

- **Found by:** an independent tester (a model), on node processes.
- **How it showed:** pipelined gets of 7 KiB, whose contexts had 1,024 caps on node ids above 60,000, took 5.8 ms of the event loop each. Another user's
  ping waited 2.2 s, and the node logged `left_frontier`.
- **Cause:** five bytes of a cap became a bit set of 7.5 KiB, and a turn ran 128 requests without a look at the clock.
- **Fix:** the caps of a request or token may take 1 MiB, which is checked while they are decoded. A turn on either port checks the iteration's budget
  after every 16 requests.
- **The same mistake elsewhere,** from reading: `explain-key` decoded a context of any size before it checked the right, and `lookup` and `purge-holds` a list
  of any length. Each now bounds its payload before it decodes it.
- **Cost:** a context with 1,024 caps is refused if the cluster has node ids above 8,191. One read of the clock for 16 requests; not measured.
- **Test:** `ContextTest.boundsTheMemoryOfTheCapsOfAClient`, `ClientFrontendTest.endsATurnOfSlowRequestsEarly`, `ReplicaExplanationTest`,
  `LookupCommandTest`, `HoldRequestTest`.
