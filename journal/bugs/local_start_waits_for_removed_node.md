# After a removal with --no-wait, 'cluster start' waits for the removed node

- **Found by:** an independent tester (a model), on node processes. Line numbers are those of commit c407f588.
- **Status:** open. No fix has been tried yet.
- **Trigger:** `topology drain-site site4 --no-wait --directory DIR`; the change completes, and `topology status` says so; `cluster stop`; `cluster
  start`.
- **Expected:** it returns within seconds.
- **Got:** no result after 90 s, while `status --check` exits 0 with "3 of 3 nodes are serving". From reading, it fails after `READY_TIMEOUT`, 4
  minutes.
- **Runs:** 2 of 2. Control (`topology wait` instead of `topology status`): 0 of 1.
- **Cause:** only `TopologySession.updateLocalNodes` (cli) records a new map in the cluster's directory, and only commands that follow a change call
  it. `LocalCluster.healAll` restarts the removed node, and `waitUntilReady` waits for it; a node outside the map is never available.
- **Same mistake (from reading):** `cluster heal`; any removal that was interrupted with Ctrl-C.
- **Fix to try:** while waiting, fetch the map from a ready node, call `recordMap`, and drop the nodes that it lacks.
- **Test:** `testing/known-bugs/run local_start_waits_for_removed_node`, which is expected to fail.
