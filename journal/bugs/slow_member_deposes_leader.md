# A slow member had a healthy leader deposed

- **Found by:** the simulator, in at least 4 of the seeds 40000 to 40439 of `SLOW_NODES` at 354e3515.
- **How it showed:** One member's link carried 0.5 to 2 kB/s. Transactions at the healthy members became indeterminate: "node 0 no longer leads the key's transactions".
- **Cause:** The slow member had an open decision and heard no leader, so it sent a `LeaderRequest` to the member that its old statuses preferred. That one started an election, although it heard the leader.
  It then handed the leadership back, but the deposed leader was in its backoff of up to 750 ms, and ignored that. The two could alternate.
- **Fix:** A member that hears a leader accepts a `LeaderRequest` only from that leader, and then without a backoff. Any member may still ask once the leader has been silent for the failure timeout. The choice of a candidate never affects safety.
- **Cost:** None measured. `ElectionAdversary` and two scripted tests now send their request as the leader, so that they still force an election.
- **Tests:** `ConsensusTest.keepsAWorkingLeaderThatAnotherMemberDoesNotHear` and `acceptsAHandoverJustAfterItWasDeposed`.
