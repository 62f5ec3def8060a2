# At a node with a full or stalled disk, writes without a token time out although the site's session has its majority

- **Found by:** an independent tester (a model), on node processes. Line numbers are those of commit c407f588.
- **Status:** open. No fix has been tried yet.
- **Trigger:** two nodes a site; `cluster fault disk_full node:site1/0` (or `disk_stall`). Clients keep using that node's Redis port, which routes
  their writes to healthy replicas.
- **Expected:** OK, as the same SET gets with a token. **Got:** the first 16 SETs succeed. Every later one ends after 5 s with `TIMEOUT (retryable,
  indeterminate) the frontier of node 0 has not reached the result`. Under load with three nodes a site, GET, MGET and HGETALL at that node got
  `TIMEOUT` too (43 reads in 5 faults); the script's 4 reads did not.
- **Runs:** disk_full 2 of 2, disk_stall 1 of 1, and 5 of 5 such faults under load. **Control:** 0 of 20.
- **Cause:** a node's frontier advances only through a log record (`FrontierTracker`, line 119), so it stops with the disk. `SiteCommands.handleTick`
  (protocol/site, line 148) then never frees a pending dot, and `proposeOrQueue` (line 172) queues every result once the node's share of 16 is used.
- **Fix to try:** count a dot as covered once the other nodes have compacted it out of the shared past, or use the newest frontier received, not the
  logged one.
- **Test:** `testing/known-bugs/run full_disk_times_out_site_commands`, which is expected to fail.
