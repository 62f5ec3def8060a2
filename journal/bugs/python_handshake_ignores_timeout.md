# A Python command blocked in the handshake with a paused node

- **Found by:** an independent tester (a model).
- **Symptom:** with `timeout=1.5`, commands that needed a new connection to a paused node failed after 2 s, and tried no other node.
- **Cause:** redis-py blocks in a handshake for the socket's timeout, which was always 2 s.
- **Fix:** that timeout is a quarter of the command's, from 0.5 to 2 s.
- **Cost:** with a short timeout, a transfer that stalls for 0.5 s is abandoned. A handshake that begins late still exceeds the deadline, and a timeout of under about 1 s leaves no time for another node.
- **Test:** `test_leaves_silent_node_during_handshake_within_short_timeout`, which fails without the fix.
