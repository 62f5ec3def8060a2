# A volume that returns after a second `accept-loss` overwrites a later write

- **Found by:** the model that fixed [the first case](w4_version_below_destroyed_dependency.md), and shown once on node processes.
- **Symptom:** a volume ran with a clock 1 h ahead, and its loss was accepted. After a second acceptance it was mounted again, and all replicas went back to its value.
- **Cause:** a shard records only its latest acceptance, which was above the volume's positions by then.
- **Status:** open, and not attempted. `ShardLoss` must also keep the first acceptance under each time origin, which changes the status and the log record.
