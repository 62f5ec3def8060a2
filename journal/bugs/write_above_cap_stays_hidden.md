# A write whose dependencies exceeded a cap stayed hidden for the whole outage

- **Found by:** the simulator, and traced by an independent tester (a model).
- **How it showed:** A session read on one side of a partition, that side failed, and the session's next write was still hidden from
  others after 60 s. Past 16 MiB such writes failed. 10 of 600 seeds of `HIDDEN_ROLLBACK` from 70000000 showed it.
- **Cause:** The session's limit for a down origin was above what the survivors of one of that origin's shards held. The cap could not rise
  without making that shard unreadable for everyone, and a write was visible only inside the reader's limits or the frontier.
- **Fix:** A limit above a cap is now treated as an unreachable dot is. After one failure timeout the gate shows the write, and after three it
  settles with the excess limits in its row. Readers inherit them, so the guard refuses them the dependency. A tombstone is kept until the
  frontier covers its limits.
- **Cost:** The readers, and the readers of their writes, are refused every shard whose replicas are below those limits, and not only the
  dependency. On a hot key that spreads to most sessions, and one read is enough for a site's shared Redis session. It cannot be narrower: a limit names no key, and
  the survivors have the same state whichever key the failed side wrote. The only alternative is to hide the write. A row grows by 20 bytes
  for each run of consecutive origins. The fix needs feature level 3. Speed was not measured.
- **Test:** `HiddenWriteTest`, `ResidualLimitsTest` and `StalledWriteTest.settlesABurstOfWritesAboveACap`.
