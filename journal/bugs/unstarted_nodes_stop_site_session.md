# Nodes that were added but had not started took the majority of a site's registrars

- **Found by:** an independent tester (a model), on node processes.
- **How it showed:** after `topology add-node site1 site2 site3 --no-wait`, two of three sites answered every Redis command without a token with `ISOLATED`, until the new nodes started.
- **Cause:** the first map of a change made its new nodes registrars, also of other sites, although they cannot run before that map exists.
- **Fix:** a node counts as started once it is a member of a shard or reports. A term continues until all preferred registrars have started. If it loses a member first, or [the starts pause](unstarted_node_pins_registrars.md), its successor
  has only started nodes, unless the site has none (`LeaseGrantorTerm.selectSuccessorIds`). The map now records a first term that differs from the one that its nodes imply.
- **Cost:** a site gains the fault tolerance of its new nodes only once they have all started, or 5 s after the latest start. Speed was not measured.
- **Tests:** `ChangeStepperTest.makesNewNodesLeaseGrantorsOnlyAfterTheyHaveStarted` and `replacesADeadRegistrarOnlyByStartedNodes`.
