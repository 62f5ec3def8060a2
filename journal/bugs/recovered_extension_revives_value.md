# A value expired and returned at a replica that had missed its extension

- **Found by** two independent testers (models). Release 0.4.0 has it too.
- **How it showed:** one session read `alice`, nil, and `alice` again. In one case the leader's link to that replica failed, and the leader crashed during `PEXPIRE`.
  In the other (`extension_in_other_half_revives_value`), the replica was in the other of two live halves, for as long as the partition lasted.
- **Cause:** an extension needed only a quorum, and a replica withheld an expiry only for the decisions in its own register. Its frontier passed the old expiry once it had capped the leader.
- **Fix:** from feature level 6, [an extension needs the vote of every member that could report the old expiry](../one-expiry-time.md#extensions-that-a-member-misses) (E9). A listing withholds such an expiry too.
- **Tests:** `TransactionExpiryTest.showsNoExpiryThatAMissedDecisionOfAFailedLeaderExtends` and `refusesAnExtensionWhileAMemberIsInAnotherLiveHalf`, and `RaceSeedTest`.
- **Cost:** a transaction that extends or ends an expiry waits for the farthest replica. After a replica's failure it waits until the frontier has left that replica out, about 1 s, and then each time until the frontier has passed its proposal. It is refused while a replica may be in another live half, which with four groups includes every outage of two. Three new tags in a replica's status.
