# An old volume and a wiped disk lost a write silently

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** one holder of a write restarted from a copy of its volume, and the other with an empty disk. The writer read the older value, and no loss was reported.
- **Cause:** only a peer could prove a rollback, and the only peer that could was wiped.
- **Fix:** the **batch counter** (`BatchCounter`, `DiskTracker`). After a log batch is durable, and before it is applied, the node writes the log's frame number beside
  its host record. A log that ends below it is an old copy, and counts as a lost disk.
  - Frame numbers already existed, so there is no new log record, and the counter protects a cluster at any feature level.
  - An earlier release, an unwritable `started` and a torn write all leave the counter behind the log, which is a normal restart.
  - The old copy takes a new disk id. With the same id, its frame numbers would overlap those of the original, which may be mounted again later.
- **Cost:** one more sequential synchronous write of 4 KiB for each log batch; together with other fixes, 18 and 29% of the main job's efficiency in two quiet pairs of runs at e852997e, and 11, 19 and 14% at b73def67 ([current figures](../earlier-performance.md#the-cost-of-the-fixes)). A stalled host disk stalls the node.
  An old volume is always compared with its peers, and two in one shard need `accept-loss`.
- **Tests:** `OldVolumeTest`, `BatchCounterFileTest`, `MissingVolumesTest.refusesTheShardIfOneVolumeIsAnOldCopyAndAnotherIsMissing`.

## An image of the whole machine

Without a reboot it is [detected](w2_old_disk_merged_token.md#what-the-evidence-detects), and the loss is reported (`MachineImageTest.reportsALossIfOneHolderIsWipedAndTheOtherIsRestoredWithoutAReboot`).

With a reboot, both copies of the write are gone, and the nodes have the same state and inputs as after a power loss in which one disk failed. The same holds if the other holder is dead and replaced.
Only the tokens of the lost period differ, so only their sessions can be refused.

| option | result |
| --- | --- |
| count the rebooted replica as a second lost copy (on paper) | Exact. But whenever a peer reboots while a disk is replaced, the shard refuses all reads until `accept-loss` |
| compare the result's version with the dots of the token (on paper) | Needs no state, but a concurrent newer version can have a lower position, and other nodes replace the dot |
| let such a token make the shard report a loss (on paper) | Any client could stop a shard |
| refuse such a token every operation (on paper) | Every session of the lost period has such limits, whatever shards it uses |
| **skipped ranges** | chosen |

A member that restarts beside one without its data always opens a gap with unverified limits. Each replica that has the gap and sees the lost copy publishes a skipped range for both members' streams (`SkippedRanges`).
The gap table keeps the latest 256, and they hold back nothing. No node issues a limit inside one, so a token that has such a limit, or lists a write there, is from a lost period.
Each reply gives it a shard dot, and its reads of that shard get `DATA_LOST` unless the version is newer (`LostWriteCheck`). The dot does not pass to the readers of its writes once the gap has closed.

### What failed

An earlier attempt had two failures that nobody traced, and its code was not kept. These causes are inferred, from reading and from the same symptoms in this design:

- *Scripted cases got a value.* If all members answer, and always if a frontier is above the disk, the stream resumed with no gap at all.
- *A session was refused after the recovery* (`VOLUME_FAULTS`). Two seeds showed that here for ranges that were recorded although the shard had reported its loss. Such a shard now records none for the lost member.

The first version refused intact sessions in 5 of 600 seeds of `VOLUME_FAULTS` and 4 of 600 of `REPEATED_DAMAGE`. A wrong shard dot used to end with its gap, and now it lasted:

| wrong guess | execution | rule |
| --- | --- | --- |
| a gap's `maxLimit` bounds every fence | Only a wiped and an unanswered member knew the fence | A member with a higher promise republishes the range without limits, and that version wins |
| the shard dot of a gap proves a limit inside it | A false mark of a rollback gives it to every session | A limit adds a dot of its own |
| `held` is the origin's last entry | It differs between replicas | The range starts at `maxLimit` |
| the frontier never passes an intact disk | A suspended replica bounded nothing, and reported its own stream as flowing for a second | It reports it as stalled |
| a range covers the descendants of its shard | Some had been split off before it | It has the shard's range epoch |

Three of 8,000 seeds of the disk scenarios at 0405693c still refuse a session although nothing is lost. By their traces: a volume that counted as lost returns with undecided writes (`DISK_LOSSES` 301001669; inferred), a new map drops the only member's promise before it
has republished the range (`VOLUME_FAULTS` 302001041; inferred), and a frontier enters the gap (`REPEATED_DAMAGE` 304000231; cause unknown).

A forged frontier (`ADVERSARIAL_FRONTIER`) gives the same tokens as an image, so the oracle accepts this refusal there.

- **Cost:** the stamp of every token keeps the end of the latest range. The client's cache misses for a session with a shard dot or with another stamp. Neither was measured.
- **Not covered, by reading:** a hit in the cache of a client of 448517e1; reused time, if the token names a gap of the lost period.
- **Tests:** `ImageAndLostDiskTest`, `SkippedRangeBoundsTest`, `GapTableTest`.

### Later extensions

| case | result before | rule |
| --- | --- | --- |
| the token's dots were merged | stale read in the script | Any shard dot inside the range counts. A token with another time origin gets such dots too, so those now take the position of their own origin. `VOLUME_FAULTS` 122000487, one of 600, is still refused wrongly |
| the clocks are behind at the restart | stale read in the script | Positions above the range count if their stamp has another time origin and does not know the range. The stamp first left out the ranges without limits, which refused 3 more of 500 seeds |
| the image was fenced | the script showed no stale read | A member with a higher promise raises the range's `maxLimit` only to that promise |
| a volume returns with undecided writes | a wrong refusal (`VOLUME_FAULTS` 122000153) | The range starts above the entries that it brings |

## Two images

Two cases that were known by reading gave stale reads once scripted: both holders are images (`TwoImagesTest`), and the token's stamp names a gap of the lost period while time restarts below it (`SkippedRangeBoundsTest`).

**Rule:** a skipped range holds the positions of a gap that no member has received or fenced, and any position of a token inside it is evidence. Two members that reboot together get such ranges, as one beside a lost disk does.
A stamp with another time origin is trusted only if the node has logged that origin since the range, or knows the gap that it names.

| option | result |
| --- | --- |
| a range for every reboot (on paper) | Needs no flag in the status, but delays each single reboot, and uses up the 256 ranges |
| require a limit in the ranges of both members (on paper) | Misses a holder that was capped but still acknowledged |
| a third field in the stamp for the latest skipped range (on paper) | Would settle reused time exactly, but changes every token |
| **a flag in the status (extension tag 12), and `maxReceived` in the gap** | Chosen. Streams that reboot together wait for `maxClockAheadMicros` before they resume; not measured on node processes |

| wrong guess | execution | rule |
| --- | --- | --- |
| a promise explains limits | The third replica promises alone while two members are suspended, which hid all evidence | A promise counts only up to two timeouts above a known fence |
| a member keeps its fence | Statuses, checkpoints and new maps dropped it once the stream had passed the gap. That fits the trace of `VOLUME_FAULTS` 302001041 at 0405693c, and `TwoImagesTest` showed it for statuses | A fence stays while it explains limits of a gap |
| every shard dot inside a range is evidence | Other gaps of the origin give intact sessions such dots | The range starts above those dots, and later ones are rounded up to its end |

Of 2,400 seeds of `VOLUME_FAULTS` from 510000000, 3 gave a wrong `DATA_LOST` before, 7 with ranges for reboots, and 4 after the rounding. The remaining ones were not traced to a cause.

By reading, the cache of a client of 448517e1 needs no rule: level 5 refuses that client, its cached replies last 600 ms, and level 4 has no skipped ranges.

## Refusals without a loss

An audit saw 10 reads without a token get `DATA_LOST` within 4 s of heals, with no image restored. A site whose registrars have rebooted reads under a bound, one second
above their start. That is inside the gap of any member that rebooted with them, and no replica can tell it from a token of a lost period. Beside a dead node the bound, and so the error, lasted for the whole outage.

| option | result |
| --- | --- |
| use the frontier as the bound's limits (on paper) | Stale: the lost past can include a write whose dependencies exceed a cap |
| mark the bound in its stamp (on paper) | The first reply replaces the stamp, so the second round of a multi-get would have none |
| **round the bound up past the known ranges, and report `DATA_LOST` under a bound as `RECOVERING`** | Chosen. The second part covers a range that the replica knows before the registrar does |

Six seeds with such a refusal were traced. Each needs three or more faults:

| seed | cause |
| --- | --- |
| `HIDDEN_ROLLBACK` 610000030, `VOLUME_FAULTS` 610001432 | A fence had raised the frontier, and only a lost disk had logged it. The promises that remain are also those of a member that was cut off from two holders, in which case the refusal is required |
| `SITE_SESSION` 11 | The frontier was 80 ms above an image, and both other members had rebooted. The oracle now accepts this |
| `DISK_LOSSES` 610000390 | A range was published while a member ran without its volume, which then returned with writes above the range's end |
| `TRANSACTIONS` 192, `VOLUME_FAULTS` 630000286 | After three or more time origins, the replica had not logged the token's origin, and the gap that its stamp names had closed (the second is inferred) |

Five more were found in 4,000 seeds of `VOLUME_FAULTS`, at 3a920b6f and 2ead80b5. In each, the shard's members had restarted at least four times, and cluster time had restarted at least twice.
No rule was changed, since each trace points to another cause.

| seed | cause |
| --- | --- |
| 4120000677 | A node that had just started stamped the site's past with the new clock epoch before it had logged the gap, which is the stamp of a lost period. Leaving the epoch out whenever the past is above the frontier would drop true evidence (on paper) |
| 4120001371 | A member was wiped while the other two rebooted with different clock epochs. The token's limit for one of them was inside its range (inferred) |
| 4120001835 | Cluster time restarted below the end of an existing range, so later limits were inside it (inferred) |
| 4120002202 | A cap 1 µs above the start of a wiped member's range, which a later range explains, gave the session a shard dot inside the first |
| 4120002646 | A token from an earlier clock epoch, after all three members had restarted and one was wiped. Not traced further |
