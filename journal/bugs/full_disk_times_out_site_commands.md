# At a node with a full or stalled disk, writes without a token timed out

- **Found by:** an independent tester (a model), on node processes.
- **How it showed:** at one of a site's two nodes, whose disk was full, every `SET` after the first 16 failed with `TIMEOUT`.
- **Cause:** a node's frontier advances only through its log, so the node's share of pending dots never became free.
- **Fix:** while the log is stalled, the site's session uses the frontier and the gap table that the node has heard of (`SiteFrontier`), both to free dots and to compact the past.
- **Cost:** not measured. Such a node requests no handoff, so a dot above a cap stays pending there.
- **Test:** `SiteSessionTest.servesWithFewDotsWhileTheLogsOfTheSiteAreStalled`.
