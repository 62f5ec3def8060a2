# After a heal, the first transaction at a deposed leader is indeterminate

- **Found by** an independent tester (a model): 30 s after a heal, `INCR` failed with `WRITE_ABORTED`.
- **Cause:** an idle leader sends no round, so nothing told it of an election that it had missed. It proposed under its old ballot, and the voters' refusal left the transaction indeterminate.
- **Fix:** from feature level 6, a replica's status has its promised ballot. An idle leader that sees a higher one starts an election before it proposes.
- **Test:** `LoggedVoteTest.startsAnElectionBeforeItProposesAfterAnUnnoticedOne`.
- **Cost:** about 10 bytes in each status of a replica whose shard has run a transaction.
