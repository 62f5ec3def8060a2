# A write whose dependencies exceed a cap stays hidden for the whole outage

- **Found by:** the simulator, and traced by an independent tester (a model).
- **Status:** open. A fix was built (cc82a356) and undone.
- **How it shows:** A session reads on one side of a partition, that side fails, and the session's next write is hidden from others until
  the heal. Past 16 MiB such writes fail. 10 of 600 seeds of `HIDDEN_ROLLBACK` from 70000000 showed it at b73def67.
- **Cause:** The session's limit for a down origin is above what the survivors of one of that origin's shards hold, and no witness has a list. If the
  survivors hold it, or have a list, the cap rises and the write is shown.
- **Why it is hard:** A limit names no key, and the survivors have the same state whichever keys the failed side wrote. A reader of the write
  must therefore be refused every key of those shards that has not been rewritten since, and so must the readers of its own writes.
- **Tried:** Showing the write after one failure timeout, and settling it after three with the excess limits in its row, for readers to inherit. No seed of 1,500 of
  `HIDDEN_ROLLBACK` failed, and the script passed. An independent tester (a model) then found two worse faults:
  - A scan of the write's partition failed for every session, because it inherited limits that its own replica lacked, and the older version was gone.
    Nobody could read or delete that hash.
  - One `GET` without a token passed the limits to the site's session, so the whole site was refused those shards.
- **Rejected on paper:** Showing the write only to single gets of sessions with a token, without settling it. On a hot key the limits then spread to most
  sessions, whose writes use up the quota and fail.
- **Fix to try:** Keep the previous version beside a settled row with excess limits, for snapshots and the site's session, and serve a get whose version is above
  every lacking limit. That changes the store's format.
- **Test:** `testing/known-bugs/run write_above_cap_stays_hidden`, which is expected to fail. `HiddenWriteTest` has the two faults of the undone fix.
