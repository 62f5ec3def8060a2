# Forwarded reads of large values make a replica drop the replies to other clients' transactions

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run forwarded_replies_are_dropped`, which is expected to fail.

**Kind** refusal.

**Trigger** One fault. A site's links to all replicas of a shard fail, so its requests are forwarded. 30 connections there read values of 4 MiB, and one runs `INCR`.

**Expected / Got** Expected replies or `OVERLOADED`. Some `INCR`s take effect, and fail as an indeterminate `TIMEOUT` after 5 s: 2 of 53 in the first run, and 4 of 16 with 58 readers. The counter was exact if they are included. About 30% of the reads get `OVERLOADED`, and none in the control.

**Runs** 2 of 2, and once with 58 readers. It depends on timing.

**Control** No link fails: not reproduced, 1 of 1, and once with 58 readers.

**Cause** (reasoned) `RequestForwarder.handleMessage` serves a forwarded request with no admission, and sends its reply as a peer message. Beyond `peer_buffer_bytes` (32 MiB), `OutboundConnection.sendMessage` drops every message silently, small ones too. The gateway admits 1,024 requests of any size.

**Fix to try** Replace a large reply to a read by `OVERLOADED` once the lane's buffer is half full, as `ClientConnection.exceedsMemory` does.
