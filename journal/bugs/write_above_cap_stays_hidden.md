# A write whose dependencies exceed a cap stays hidden for the whole outage

- **Found by:** the simulator, and traced by an independent tester (a model).
- **Status:** open. [One of its causes](passed_replicas_hide_write.md) is fixed. Two general fixes were built, and both were worse than the stall.
- **How it shows:** A session reads on one side of a partition, that side fails, and the session's next write is hidden from others until
  the heal. Past 16 MiB such writes fail. Of 600 seeds of `HIDDEN_ROLLBACK` from 70000000, 13 showed it before that fix and 11 after it.
- **Cause:** The session's limit for a down origin is above what the survivors of one of that origin's shards hold, and no witness has a list. If the
  survivors hold it, or have a list, the cap rises and the write is shown. The frontier must have left those survivors out before, so one outage alone does not cause it.
- **Test:** `testing/known-bugs/run write_above_cap_stays_hidden`, which is expected to fail. `HiddenWriteTest` has the two faults of the first attempt.

## Why no fix keeps all promises with a bounded token

Two members of a shard are cut off from the others. A session overwrites a set A of the shard's n keys there. That side fails, and the
session writes W on the other side. The survivors learn of A only through the token.

1. There are 2^n sets, and a token has under 1,024 characters. For large n, two sets A and B therefore give the survivors the same state, and some key k is in A and not in B.
2. A new session reads W, and then k. After A it must be refused, since the survivors' version of k is stale. After B that version is correct, and k must stay readable.
3. The survivors cannot tell which happened. They must hide W, risk a stale read, or refuse W's readers keys that they could serve. The same holds for those readers' own writes.

The product hides W. That affects one key until it is overwritten, while a refusal spreads. The argument leaves room for a design that is exact for small sets.

## Attempts

| Design | Result |
| --- | --- |
| Show the write after one failure timeout, and settle it with the excess limits in its row (cc82a356) | No seed of 1,500 failed. An independent tester (a model) then found that nobody could scan or delete the write's hash, and that one `GET` without a token made a whole site refuse those shards. Undone |
| Leave it unsettled, and show it only to single gets of sessions with a token, so that scans and the site's session keep the older version | The 11 seeds passed. In a scripted outage, one of 50 sessions read the write once, and then all read and wrote 40 other keys at random, with a write in every third round. After 23 to 30 rounds (three runs) all 50 were refused the keys of the lagging shard, none of which had changed. Without the change none was. Not kept |
| Keep the previous version beside a settled row | Not built. It shows the write to the same gets, so the refusals spread in the same way |
| Keep dots explicit in tokens and rows while the frontier has a cap | Not built. It is exact only until a session's past, which includes that of every version it reads, exceeds a token. It would enlarge tokens and rows in every ordinary outage |
| Refuse the write | Not built. It breaks P4, and a write can be acknowledged before the other side fails |

An independent tester (a model) found that the argument holds only for large sets of keys. An exact design for small sets has not been built, so a fix is left to try.
