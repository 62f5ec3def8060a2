# A fence's promise overtook its gap, and sessions were refused unchanged keys

- **Found by:** an independent tester (a model), on node processes: after 2 of 3 reboots of a failure group beside a dead node.
- **Symptom:** within 6 s nearly all tokens had shard dots, and every site refused them the dead node's shards until it returned.
- **Cause:** a rebooted member continues the dead node's fence, and publishes its downtime as a gap (`StreamFencer.publishGap`). The gap went through the
  aggregators, and the promise straight to the other member. If the promise was first, the frontier passed a gap that nobody else knew, and issued limits inside it.
- **Fix:** a status carries the open gaps of each origin for which it has a promise or a fence (`GapExchange`). The rule of the gap table, that no limit
  travels without it, now covers fences.
- **Only at feature level 5.** Commit 448517e1 decodes such a status, but its router would not take it for one.
- **Cost:** 37 bytes for each such gap in each status, while the origin is down.
- **Test:** `ContinuedFenceTest`. One of its four delays failed without the fix.
