# One time for every expiry

## Problem

Four times decided whether an item had expired: the frontier for gets, the leader's clock for transactions, the revision for the fields of a hash, and a client's estimate
for the start of a time to live. Independent testers (models) found eight wrong answers and losses where two of them disagreed.

## Rule

An item has expired when the replica's frontier has passed its expiry e, and only a write at a position below e can keep it alive. [E7 and E8](expiry.md#details-expiry) are the rules for transactions.

## Options

| question | option | result |
| --- | --- | --- |
| a transaction meets e between the frontier and its revision | judge by the leader's clock, and write a tombstone | The old rule. The tombstone was visible before the frontier reached e, and 1,025 expired items exceeded a batch |
| | wait for every such e | Rejected on paper. A partition with an expiry every 100 ms always has one there, and could never be read |
| | **wait if e precedes the first evaluation, or the transaction would keep the item alive** | Chosen. `readsAPartitionWhoseItemsExpireContinually` |
| a recovered decision gets its position after e | hold the frontier below e | Rejected on paper. One failed leader would stall all shards |
| | replicas withhold the expiry while the decision is open | Not enough: a decision closes before the frontier covers its entry, and a stable read does not see that entry yet |
| | **the same, and the leader closes it one failure timeout after its frontier has passed the entry** | Chosen |
| a client's bound on the time is stale | the node tolerates a second | Rejected on paper. Shorter suspensions would still shorten the time to live |
| | **the time to live counts from the write's deadline of arrival** | Chosen. `PTTL` subtracts the minimum margin of 20 ms, so that it does not exceed what was set |
| the retry of a write that may be stored | require a new time sample that proves the bound | Rejected on paper. After the client's site has failed, every sample is too distant to prove it |
| | its deadline moves with the client's monotonic clock, and allows for its own transit | The allowance can hide a suspension of its length, so it needs a later sample of the bound site |
| | **the same without an allowance, and the time to live includes the round trip to the farthest replica** | [Chosen](bugs/repeated_put_expires_early.md) for Java clients |

A scan masks stored rows early to save memory. That assumed that a passed expiry stays passed, and dropped the fields of a hash whose late extension became visible during the scan.
`showsNoExpiryThatTheDecisionOfAFailedLeaderExtends` found it.

## Extensions that a member misses

A member that lacks an extension reports the old expiry, and cannot tell that case from one without any transaction. Either the reader or the writer has to wait.

| option | result |
| --- | --- |
| a replica reports an expiry only while it hears a quorum | Rejected on paper. With two groups down, every value that expires in the outage would be refused, against P3 |
| statuses carry the expiries that open decisions extend | Not enough: none reaches another half, or arrives after both other members have failed |
| **an extension needs the votes of all members, except one that the frontier has left out** | Chosen, with the statuses for a member that returns while the decision is open |

A member that the frontier has left out learns so from that frontier, and counts it only as far as it has the writes (E1). That fails if it is in another live half, whose frontier caps this one's streams.
The leader therefore refuses an extension while that member and the mostly silent sites include a quorum of the failure groups. With four groups, that is any outage of two: each pair can run a frontier, so the leader cannot tell it from a partition. A decision names its voters, so the next leader drops one that such a voter lacks.
A member whose time has reached the old expiry gives no clean vote, because it may have reported that expiry.

`RaceSeedTest` found four gaps in the first versions of this rule:

| a replica reported the old expiry because | rule |
| --- | --- |
| it was a laggard, and was omitted just after a partition had begun | the round waits until the frontier has passed the proposal |
| it learned that the decision was closed before it had the entry | an extension closes only once the members' frontiers cover it |
| it had withdrawn the decision as its leader, and the other half recovered it | a placeholder, which nobody can validate, stays in the register until the withdrawal is chosen |
| it had the committed result, which a cap hid | a read also checks the unsettled results from before the expiry |

The leader first counted only the sites that were wholly silent. One node of a site suffices for a half's quorum, so a member in a half of parts of sites reported the old expiry
(`revivesNoValueThatAHalfOfPartsOfSitesHasReportedAsExpired`). Counting every silent node failed the first seed of `ROUTINE_FAILURES`, where single nodes are dead in several groups.
The halves now share the refusal. The leader counts the sites of which most nodes are silent. A member whose peers all have caps, and whose half has no quorum of mostly running sites, refuses to report the expiries above those caps.

## What remains

A member has caught up after a restart or a pause, and the frontier still leaves it out. The leader proposes an extension without it just as a partition into halves begins, and fails.
The next leader commits the decision, and the member reports the old expiry in the other half (`isExpectedToFailToKeepAnExpiryWhoseExtensionIsRecoveredInAnotherHalf`).
In a sweep of the partition's start in steps of 25 ms, it happened in about 300 ms after a restart and 175 ms after a pause.

| option | why it is not built |
| --- | --- |
| the next leader drops the decision | The first may have waited for the frontier, and appended the result |
| it waits until the extension is safe | After the heal it cannot tell whether the member has reported the expiry |
| a second round records that the wait has ended, and a decision without it is dropped | It should work, on paper. It changes the register's format and the recovery of decisions |

**Checked by an independent reviewer (a model):** the test shows the value returning. The third option is a fix that is left to try, so this is neither a failed attempt nor a proof.
