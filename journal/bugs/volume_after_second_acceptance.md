# A volume that returns after a second `accept-loss` overwrites a later write

- **Found by:** the model that fixed [the first case](w4_version_below_destroyed_dependency.md), and shown once on node processes.
- **Symptom:** a volume ran with a clock 1 h ahead, and its loss was accepted. After a second acceptance it was mounted again, and all replicas went back to its value.
- **Cause:** a shard records only its latest acceptance, which was above the volume's positions by then.
- **Fix:** `ShardLoss` keeps the last 64 acceptances, and a returning volume is compared with the first that it has missed. One that is older than the whole list is refused.
- **Cost:** 8 bytes for each acceptance in the shard's statuses and log record, from feature level 3. One run of the command makes a few.
- **Test:** `ShardLossTest.neverOverwritesAWriteWithAVolumeWhoseClockWasAheadOfOnlyTheFirstAcceptance`.
