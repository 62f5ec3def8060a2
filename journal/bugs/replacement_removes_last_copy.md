# Automatic replacement removed the last copy of a write beside an image

**Fixed at level 6, except in [clusters without arbiters](#clusters-without-arbiters).** Found by reading, by a reviewer (a model), and then scripted.

- **Symptom:** B has been silent for seconds, and O is imaged. B returns for under a second, only O hears it, they commit a write, and both stop. O reboots from the image, and B is replaced. No loss is reported, and only B's volume keeps the write.
- **Cause:** Every other node had the state and inputs of the execution in which B stayed dead and O rebooted.
- **Fix:** An origin counts a peer's acknowledgments only while any image of either node would leave evidence that both ran (`LivenessAnnouncer`). Normally that is the other's stream, for which the replacement already waited.
  If either stream has been over 2 s behind, or the origin has just started, a node of another site must first log a notice that names both for the next 5 s. The replacement waits if a notice reaches the start of the gap.
- **Cost:** After a start, or a silence of 2 s, the first commit with that peer waits for a round trip and a log write of the nearest third site (43 ms in a simulated trace with round trips of 40 ms). While a stream lags, its two nodes each send
  about one notice a second to three nodes. An ordinary acknowledgment costs one comparison with the clock. A node that dies within 5 s of a notice, before a peer reboots, needs an operator.
- **Tests:** `ReplacementBesideImageTest.acknowledgesNoWriteWithANodeWhoseReturnNoThirdNodeHasLogged` fails without the wait, and `keepsTheNodeThatHasReturnedForOneWrite` without the planner's check. Neither was run on node processes.
- **Not covered:** every node that logged the notice is silent at the replacement, or has lost its disk.

| attempt | result |
| --- | --- |
| wait while any gap after a reboot names the dead node | A node is then never replaced if a peer reboots before it has [excluded](../exclusions.md) it, as in a site's power loss. `replacesANodeThatWasSilentBeforeBothPeersRebooted` fails, so it was undone |
| O waits a failure timeout before it counts a returned peer (on paper) | A capped O still acknowledges B's writes, and no frontier shows that. It also delays the writes of every heal |
| carry the notices in the gap table (on paper) | The origin would not know that a third node has logged one |
| notices of 3 s, and acknowledgments that are dropped meanwhile | A notice could lapse between two statuses of a laggard, and a dropped acknowledgment is repeated only by the next. They are now renewed early, and kept |

The notices change the history of every simulated seed. Four scripted tests then failed by a race of their own, which is removed: `ImportedHashTest` twice, and `ScanBoundsTest` and `FeedTest` through the simulated store's random short pages, which those two now count.
`ReturningWitnessTest` fails for 3 of 20 seeds with and without notices. `LaggardTest.commitsWritesWhileALaggardAndItsOnlyPeerCatchUp`, at 1,300 ms after a reboot, fails for 3 of 20 without and 5 or 6 of 20 with them.
In the traced failure the wait for the notice was 43 ms, and the catch-up from the laggard took over 4 s. Both pass for their own seeds.

Of 90 `DEAD_NODES` seeds, with 45 replacements, and 6 of `ROUTINE_FAILURES` on 36 nodes, none lost a write or read a stale value. One of each had an avoidable refusal (115 and 100), whose cause was not established.

## Clusters without arbiters

With under four independent groups, or four with a site of under three nodes, P4 requires O and B to commit while they reach no third node. The other nodes then have the same state in both executions, and the one in which B stayed dead needs the replacement most,
because such a cluster has no exclusions. The nodes still send their notices, and the loss needs a return during which both reach no third node.

`topology set-auto-replace off` before an image is restored prevents it, and so does `node --restored`.
The expected failure is `ReplacementBesideImageTest.isExpectedToFailToKeepTheNodeThatHasReturnedUnnoticedAmongThreeGroups`.

**Checked by an independent reviewer (a model):** the other nodes cannot tell the executions apart, and the test shows the loss. But this does not prove that no fix exists.

- Waiting in both breaks no promise of the brief, which has no automatic replacement. It prolongs [refusals that are open bugs already](rebooted_site_refuses_session.md) until an operator removes the node.
  The first attempt would do that. It failed a test with six groups, and was not built for clusters without arbiters alone. There it would end automatic replacement after any power loss beside a dead node, which `NodeReplacementTest` requires of three sites.
- P4 requires a commit without a third *site*. An outage of groups leaves the other nodes of the sites of O and B reachable, so a notice at one of those would narrow the case. That was not tried.
- The case under "Not covered" applies to clusters with arbiters too, and has no test or argument.
