# One failed link during an outage stopped a surviving node

- **Found by:** an independent tester (a model).
- **How it showed:** A session with stranded writes went on writing. At a replica that had no link to the only live member of
  their shard, none of its writes settled, and the node ran out of heap.
- **Cause:** `PeerRouter` had routes only to nodes that share a shard, and `DependencyForwarder` left a dot pending for as long as no
  member answered.
- **Fix:** Any message but those of the frontier and the clock samples creates a route on demand, which also covers the lists of
  witnesses. After six failed requests a dot counts as unreachable, so writes settle even where no relay exists. Transfers may
  still pass the limit on appends, because they can be what lets writes settle.
- **Cost:** Up to about six probes a second in each direction between two such nodes, until 3 s after their last message; not
  measured. No new message: a node of an earlier release ignores the probes.
- **Test:** `OnDemandRouteTest.relaysAHandoff` and `settlesWithAResidualDotIfNoHandoffIsAnswered`.
