# A site whose nodes have rebooted during an outage refuses commands without a token

- **Found by:** the model that fixed [stale reads after an image of a machine](w6a_machine_image_site_session.md), in the simulator and on node processes.
- **How it shows:** a replica is down, and the only node of another site reboots. That site answers every Redis command without a token with `ISOLATED` until the replica returns or is removed.
  Commands with a token are served, and commit c407f588 served both.
- **Cause:** that fix. A record from before a reboot may be from an image, and the frontier cannot replace it while it has a cap or a gap.
- **Fix, for reads:** a registrar that lacks only the past grants leases for reads, with [a bound](../../docs/site-session.md#recovery) on all that it may have lost. The replicas then decide: they refuse only a shard
  that has a gap, or a member that is down and not fenced. A shard dot now passes a fence as a limit does. The bound stays out of the site's past, so writes resume as soon as intact records or the missing nodes return.
- **Cost:** a new message at feature level 3. Such reads carry up to 1,024 dots for each registrar; with more, all commands are refused as before. Speed was not measured.
- **What remains:** [two executions](w6a_machine_image_site_session.md#why-a-power-loss-is-refused-too) show that a shard of both the rebooted and the missing node must be refused, which is the one that the script reads.
  Writes are refused too. One that depended on the bound would be hidden, or would make its readers at all other sites be refused those shards.
- **Tests:** `SiteSessionTest.refusesAStrandedDependencyAfterTheWholeSiteHasLostPower` and `keepsAStrandedDependencyThatWasReadUnderALeaseForReads`. `isExpectedToFailToWriteUntilTheHealAfterTheWholeSiteHasLostPower`
  and `testing/known-bugs/run rebooted_site_refuses_session` show what remains. The simulator's oracle exempts that by the injected faults (`RebootedLeaseGrantors`).
- **With an excluded node** the site recovers, because its reboot [leaves no gap](../exclusions.md) (`LongOutageTest.writesWithoutATokenAfterTheOnlyNodeOfASiteHasRebooted`). The case has four nodes, which exclude none.
