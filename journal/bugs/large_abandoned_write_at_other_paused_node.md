# A large abandoned Redis write beats a half-closed later one at another paused node (open)

- **Found by:** the author of the fix for [abandoned_write_beats_write_after_pause](abandoned_write_beats_write_after_pause.md) (a model), on node processes. It is the remainder of that bug.
- **Trigger:** Two nodes are paused together. A client abandons a write at one that exceeds the socket's receive buffer. It sends the later write to the other, and half-closes.
- **Cause:** The end of the abandoned command arrives only after the pause, so its version is the higher one, as in [delayed_write_overwrites_later_write](delayed_write_overwrites_later_write.md).
  Both writes read the key before either is sent. The kernel's receive times also cannot order two commands within one timer tick, of up to 10 ms.
- **Tried:** Dating half-closed commands by the kernel's receive time, which fixed the case of small commands. It probably made this case likelier, since the later write now always has the lower version. Up to 20 of 20 writes were lost.
- **Considered:** A longer wait for the large write only moves the window to nodes that resume at different times. Refusing it would fail every half-closed bulk load at a
  pause of 250 ms. Reading the key again before the reply needs two more waits for the frontier, within the 5 s of a half-closed client, and is not exact either.
- **Test:** `testing/known-bugs/run large_abandoned_write_at_other_paused_node`, which is expected to fail.
