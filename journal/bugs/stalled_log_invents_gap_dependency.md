# A site with a stalled log made sessions depend on a harmless gap

- **Found by:** the simulator (seeds 100000372, 100000439 and 100003932 at 03c9a3ea). No release had it.
- **Symptom:** A node with a stalled log served commands without a token while an origin restarted beside a dead member. The site's session, and every reader
  of its writes, was then refused that origin's shard until the member returned.
- **Cause:** Such a node uses [the frontier that it has heard of](full_disk_refuses_reads.md). That one passes through the positions of a gap, and a limit there is
  taken for proof of an old disk. Only the logged frontier was lowered to the gap's start.
- **Fix:** `SiteFrontier.getLimits` lowers both. Nothing else reads the heard frontier.
- **Cost:** None known.
- **Test:** `SiteSessionTest.servesOnAStalledLogWhileAnOriginRestartsWithAGap`.
