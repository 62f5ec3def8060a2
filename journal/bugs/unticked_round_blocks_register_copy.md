# A rebooted member never copies the register

- **Found by** the simulator (`RESTORES` seed 5066 at 94758584): a member kept an open decision for good, so the purge horizon stayed at 0.
- **Cause:** a leadership counted as idle while it logged its first round, and then got no ticks. That round had no quorum and never timed out. Since [logged votes](../logged-votes.md), a leader answers a request for a copy only after its open rounds, so the member that could have voted waited for ever.
- **Fix:** a round that is being logged keeps the leadership busy (`Rounds.isIdle`). It costs nothing.
- **Test:** `LoggedVoteTest.answersARequestForACopyAfterAFirstRoundThatGetsNoVote`.
