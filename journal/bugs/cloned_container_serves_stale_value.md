# After a clone had run, the original gave its site's session an older value

- **Found by:** an independent tester (a model), from a limit in the manual.
- **Symptom:** with three of six sites down, a clone of a stopped node returned a new value without a token. The clone and its peers failed, and the original, started with the other three sites, returned the older value.
- **Cause:** the original's host showed an ordinary restart, so it trusted its record of the site's past. Only nodes that were down had heard the clone.
- **Fix:** at feature level 6, a lease grantor [registers each start](../host-state.md#a-clone-that-has-voted) with most other sites before it votes (`CopyRegistry`). A registrar that has a later copy's number makes it recover as after a reboot.
- **Test:** `ClonedContainerTest`.
- **Cost:** a log record and two messages. A lease grantor that has started does not vote while more than two independent sites, and at least half of the other ones, are silent. So a half of a partition loses a site's session if most of its lease grantors restart.
  With at most two groups down, a restart waits up to 0.5 s for silent registrars, beside the 1.1 s that it already waited.

## What remains

In a cluster of under six independent groups, two starts that each tolerate two silent groups may share no registrar. With three sites:

1. A clone of node A runs with B, while C is cut off. B fails, and the original starts with C.
2. No clone runs. B fails, and A restarts with C.

A and C have the same state and inputs. P3 requires the read in the second execution, and the first needs a refusal. The clone cannot refuse instead, since its inputs are those of a reboot beside a failed site.

A registrar that has lost its disk, or has been replaced, has no evidence either. A node with empty directories takes no number if all nodes start with it, as in a new cluster.

**Checked by an independent reviewer (a model):** the argument holds for under six groups, where the two starts can hear disjoint sites and P3 requires each to read. With six, each hears three of the five other groups, so they share a registrar.
`SmallClusterCloneTest` shows the stale read with five groups, and is expected to fail. In the same script with three, the clone refused the read, because the third replica was down.

It does not cover wiped or replaced registrars in a larger cluster. One that counts as silent until it has copied the numbers from its peers is left to try, and that case has no test.
