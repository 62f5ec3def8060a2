# Two old disks republished a dropped decision

- **Found by** the simulator (`TRANSACTIONS` seed 40082, on a build during the work on [logged votes](../logged-votes.md)).
- **How it showed:** a counter missed a decrement. In the scripted test, two purchases from a stock of 5 both had their receipts, and the stock was 4. No loss was reported.
- **Cause:** a member counted as rebuilt once it had collected its stream, but it has the register only once all peers have answered its copy (C8).
  If a second member lost its disk in between, both copied the register of the third. That one could have a decision that a later leader had dropped.
- **Fix:** if any member has used the register, a lost disk stays `RECOVERING` until it has logged the answers to its copy (`StreamRecovery.mayLackVotes`). The second lost disk is then a reported loss, whose acceptance ends all ballots and gives up their decisions.
  The wait follows the recording of a loss, which a copy may need. Logging each answer on arrival would not be enough, because that disk can be lost too.
  A first version waited for the whole copy, including the peers' watermarks. That never ended if a peer had closed a gap which the member could close only after its own stream had continued (about 1 in 300 seeds).
- **Test:** `LostRegisterTest.reportsALossIfTheFirstMemberHasOnlyItsRows`, for feature levels 5 and 6, with old and with empty disks, and `resumesTheStreamOfAWipedMemberBeforeItReachesThePeersWatermarks`.
- **Cost:** the stream of a lost disk resumes no earlier than those answers, which come from the same peers and normally arrive first. If a second disk is lost before that, the shard needs its disks or an operator, even if no write is lost.
