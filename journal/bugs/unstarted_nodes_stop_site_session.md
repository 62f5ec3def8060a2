# Nodes that were added but have not started take the majority of a site's registrars

- **Found by:** an independent tester (a model), on node processes. Line numbers are those of commit c407f588.
- **Status:** open. No fix has been tried yet.
- **Trigger:** docs/topology-changes.md, "Adding a machine", for more than one site in one change: `topology add-node site1 site2 site3 --address ...
  --no-wait` (or `grow --nodes-per-site 2`). The effect lasts from step 1 until the operator has done step 3. That order is forced: a new node needs
  the id and the map of step 1.
- **Expected:** Redis commands without a token are served; every node that ever ran is up.
- **Got:** at 2 of 3 sites every GET and SET without a token fails after 5 s with `ISOLATED (retryable) the site's session needs a majority of the
  nodes {1, 3, 4}`, until the new nodes start. Nodes 3 and 4 have never run. Commands with a token work.
- **Runs:** 2 of 2. Control (new nodes started first): 0 of 1.
- **Cause:** `RegistrarChanges.recordTerms` (server/topology/.../change/RegistrarChanges.java:16) offers every node of the target as a registrar in
  the first map of the change, although a new node cannot be running then. `RegistrarTerm.selectNodeIds` (core/.../map/RegistrarTerm.java:70) also
  picks the registrar of *another* site by hash, so it may be that site's new node. A site of one node then has the term {old, own new, remote new}.
- **Same mistake (from reading):** one `add-node` makes the new node the remote registrar of other sites, which then no longer survive one of their
  own nodes; `replace-node` of several nodes; adding 3 nodes to one site of a 3-site cluster. `unstarted_sites_raise_quorum.md` is the same
  mistake in the frontier.
- **Fix to try:** make a node a candidate only once it has reported (or is a member of a shard), and let `ChangeStepper` record the new term in a
  later map.
- **Test:** `testing/known-bugs/run unstarted_nodes_stop_site_session`, which is expected to fail.
