# Simulator and audit results of earlier commits

## The simulator's result

The default mix never draws the [scenarios that run on request](../docs/simulator.md#scenarios), so they have rows of their own. A seed repeats only at its
commit. The failures of ca5c0a6 were one [stale read](bugs/w1_old_disk_undecided_write.md), which is fixed, 27 writes that stayed hidden for over 3 s, and 18 avoidable refusals.
[The journal](simulator-findings.md#the-45-hidden-writes-and-refusals-of-ca5c0a6-by-cause) lists them by cause, and says which are fixed.

| `bin/causalkv simulate` with | commit | failed seeds |
| --- | --- | --- |
| `--first-seed 56000000 --seeds 500000` | ca5c0a6 | 30 |
| `--first-seed 57000000 --seeds 100000 --scenario TOPOLOGY_CHANGE` | ca5c0a6 | 16 |
| `--first-seed 94000000 --seeds 4000` | fcbce80d | 1 refusal |
| `--first-seed 94000000 --seeds 1500 --scenario HIDDEN_ROLLBACK` | fcbce80d | 26 hidden writes, 5 refusals, 1 without convergence |
| `--first-seed 94000000 --seeds 1500 --scenario VOLUME_FAULTS` | fcbce80d | 1 hidden write, 3 refusals |
| `--first-seed 94000000 --seeds 1000` with `REPEATED_DAMAGE`, `SITE_SESSION` and `TOPOLOGY_CHANGE` | fcbce80d | 0; 0; 0 |

[Eight of the 37 failures of fcbce80d](simulator-findings.md#eight-failures-among-the-seeds-from-94000000) were traced, each to a known issue.

The first row had 181,357,337 judged operations. The following refusals are [counted](../docs/simulator.md#checks), and fail no seed. In all but
`necessary_refusals`, a healthy replica held what the session's causal past required. **Those are 22.6 in 100,000 operations, of which 1.2 are classified
as avoidable; the target is under 1.** The other three counters are unavoidable only in this design, or not provably:

- `peers_failed_before_catch_up` is classified by timing alone, so it may include avoidable refusals.
- `snapshot_needs_stranded_write` could be avoided by keeping overwritten versions for a whole outage.
- `token_covers_stranded_write` could be avoided by tokens that list exactly the session's past.

| counter | refusals |
| --- | --- |
| `avoidable_refusals.frontier_covers_stranded_write` | 1,195 |
| `avoidable_refusals.snapshot_covers_stranded_write` | 847 |
| `avoidable_refusals.stranded_write_in_partition` | 137 |
| `avoidable_refusals.undecided_write_at_sole_survivor` | 5 |
| `unavoidable_refusals.peers_failed_before_catch_up` | 29,843 |
| `unavoidable_refusals.snapshot_needs_stranded_write` | 5,213 |
| `unavoidable_refusals.token_covers_stranded_write` | 3,741 |
| `necessary_refusals` | 7,465,541 |

## The audit's result

At commit 01cb98f0, the first two commands below ran once each, on 8 cores of an overloaded machine. Their 5.5 million reads and writes had no wrong answer.
**The first failed,** with 9 reads refused as `OVERLOADED` 23 s after all sites had restarted. The second passed, with one avoidable refusal of a write. Neither was traced.

At commit ca5c0a6, these five runs broke no rule and had no avoidable refusal in 19.9 million reads and writes, 30% of them
in the Redis protocol. Each was run once. The first four had an 8-core virtual machine each, and the last shared one of 32 cores.

| `bin/audit --aot-cache --minutes 13` with | scenarios | reads and writes | had to succeed | slowest convergence | nodes batching |
| --- | --- | --- | --- | --- | --- |
| `--seed 80201 --scenarios $DISKS` | 18 | 2.8 million | 256,783 | 18.8 s | 12% |
| `--seed 80202 --scenarios $OTHERS` | the other 18 | 3.1 million | 1,011,635 | 12.2 s | 30% |
| `--seed 80203 --topology $SIX_SITES --secure` | 27 | 4.1 million | 722,988 | 12.3 s | 68% |
| `--seed 80204 --topology $SIX_SITES --nodes-per-site 2` | 26 | 3.5 million | 745,725 | 17.3 s | 40% |
| `--seed 80205 --topology $SIX_SITES --cohorts 18` | 32 | 6.3 million | 1,110,510 | 5.5 s | 84% |

```sh
SIX_SITES=testing/audit/six-sites.yaml
DISKS=all_sites_power_loss,two_groups_power_loss,wipe,wipe_then_outage,origin_power_loss,missing_volumes,damaged_tables
DISKS+=,disk_rollback,disk_rollback_in_outage,disk_stall,disk_full,disk_failure,backup,add_node,rebalance_and_remove_node
DISKS+=,replace_node,replace_dead_node,drain_site
OTHERS=two_groups_killed,two_groups_paused,two_groups_cut_off,two_groups_staggered,three_groups_down,one_way_partition
OTHERS+=,partial_partition,failed_links,two_halves,clock_skew,majority_clock_skew,flapping,overlapping,rolling_outage
OTHERS+=,outage_with_second_fault,graceful_restart,change_replica_count,change_group
```

The last column is the share of the polls after a heal in which a node was batching its requests and log writes, as a busy one does.
Of the 50,385 refusals that the rules exempt, 2,009 took longer than the target of 250 ms.

### Power loss on separate machines

The six sites also ran at ca5c0a6 on six 2-core virtual machines, with emulated WAN delay. Their power losses killed the process and
dropped the unsynced page cache. Beside the audit, 900 Redis connections wrote 1,800 new keys a second, and read all acknowledged
ones at the end. Running nodes were batching in over 80% of the samples.

| power losses of all sites, and of two groups | audited reads and writes | acknowledged new keys | lost | slowest convergence | broken rules |
| --- | --- | --- | --- | --- | --- |
| 6 and 2 | 2.5 million | 722,108 | 0 | 13.6 s; one not measured | 71 avoidable refusals |
| 4 and 1 | 1.3 million | 380,518 | 0 | 12.3 s | none |

The first schedule was wrong: one power loss took effect after its `COMPLETE` and `HEAL`, so the audit judged a second in which all nodes
were off. All 71 refusals are in that second. The second schedule gives each fault 5 s.

### What these runs do not show

- **Rare races.** The [simulator](#the-simulators-result) tries far more orders of events. No run met the
  [undetected losses](../docs/guarantees.md#fault-model).
- **A disk's volatile cache, or a torn block.** The virtual disks keep every completed direct write, so these runs would pass
  even if the log omitted `O_DSYNC`. An emulated power loss keeps whatever the log has submitted to the kernel.
- **Damaged logs, an idle cluster, several users, and data larger than memory.** The audit has none of them.
- **A site without a link to any replica of a key.** Its requests fail although all nodes are up, and the rules exempt that; see
  [failed links](earlier-fault-performance.md#failed-links).
- **Slow leaks.** `RESOURCE_GROWTH` needs longer runs. With TLS, the highest resident memory of a node was 519, 542 and
  561 MiB in the thirds of the run. [The journal](audit.md#memory) breaks down longer runs of an earlier build.
- **P6 needs processor time.** With 12 sites of 2 nodes on 8 cores, a commit between 63974b9 and c8acfe8 took 40 s to converge after a power
  loss at all sites. At 275ff4f one such episode, on a new cluster, took 24.4 s. That configuration has not been run since.
  [The journal](audit.md#three-results-of-41-s) has the details.
