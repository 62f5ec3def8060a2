# Forwarded reads of large values made a node drop the replies to transactions

- **Found by:** an independent tester (a model).
- **Symptom:** 30 connections read values of 4 MiB through a gateway. Some `INCR`s of another one took effect, and failed as an indeterminate `TIMEOUT`.
- **Cause:** The replies filled `peer_buffer_bytes` (32 MiB), beyond which a link drops every message.
- **Fix:** Once that buffer is half full, the replica or relay replaces each reply to a forwarded read of over 8 KiB by `OVERLOADED` (`OutboundLink`).
- **Test:** `OutboundLinkTest`. In one run of the trigger on a loaded machine, all 106 `INCR`s succeeded, and 399 of 1,169 reads got `OVERLOADED`.
- **What remains:** Large forwarded writes can still fill the buffer (`isExpectedToFailToSendAReplyBehindLargeForwardedWrites`). By reading, so can large results of transactions.
- **Cost:** Large forwarded reads have half of the buffer.
