# Automatic replacement removes the last copy of a write beside an image

**Open, and not shown to be unfixable.** Found by reading, by a reviewer (a model), and then scripted.

B has been silent for seconds, and O is imaged. B returns for under a second, only O hears it, they commit a write, and both stop. O reboots from the image, and B is replaced.
Every other node has the state and inputs of the execution in which B stayed dead and O rebooted. No loss is reported, and only B's volume keeps the write.

| attempt | result |
| --- | --- |
| wait while any gap after a reboot names the dead node: `findGapStartsByUnansweredId` reports 0 for a gap that `followsReboot` | The script keeps B. But a node is then never replaced if a peer reboots before it has [excluded](../exclusions.md) it, or together with two arbiters, as in a site's power loss. `replacesANodeThatWasSilentBeforeBothPeersRebooted` fails. That site's Redis writes and the shard's transactions would stay refused until an operator acts, so it was undone |
| O waits a failure timeout before it counts a returned peer, so that the frontier exposes the image (on paper) | A capped O still acknowledges B's writes, and no frontier shows that. It also delays the writes of every heal |
| O exchanges acknowledgments with a returned peer only once a third node has logged that return, and the planner reads those records (on paper) | Exact, and it keeps those replacements. Not built: it needs a new entry in the gap table, and adds a round trip to each return |

`topology set-auto-replace off` before an image is restored prevents it, and so does `node --restored`.
The expected failure is `ReplacementBesideImageTest.isExpectedToFailToKeepTheNodeThatHasReturnedUnnoticed`.
