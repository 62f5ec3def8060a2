# A Redis write that is abandoned at once wins after a brief pause (open)

- **Found by:** the author of the fix for [abandoned_write_wins_after_brief_pause](abandoned_write_wins_after_brief_pause.md) (a model), on node processes. It is the remainder of that bug.
- **Trigger:** A node is paused for under 250 ms. A client sends it a write, closes the socket, and writes the key elsewhere, all within 20 ms.
- **Cause:** Linux reports the age of a socket's last data in timer ticks of up to 10 ms. The node rounds the arrival up by 10 ms, so that a half-closed
  client's write beats those that were acknowledged before it was sent. The abandoned version can thus be up to 20 ms after its arrival.
- **Also, by reading:** The node assumes that it sees the end of an input within 250 ms unless it has detected a pause. Several shorter pauses with no read of the socket between them exceed that.
- **Tried:** Dating by the kernel's receive time, which narrowed the window from 250 ms.
- **Considered:** Rounding down would refuse or lose the second of two quick half-closed writes of a key on a healthy node. Exact times need `SO_TIMESTAMPING`, which Netty does not
  expose. Without the bound of 250 ms, a client that half-closes long after its last command would get `TIMEOUT` on a healthy node.
- **Test:** `testing/known-bugs/run write_abandoned_within_kernel_tick`, which is expected to fail.
