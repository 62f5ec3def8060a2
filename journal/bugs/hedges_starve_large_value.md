# Hedges made a lone large put or get fail on a client's slow link

- **Found by:** an independent tester (a model), on node processes with the command line.
- **How it showed:** A link of 1 MB/s carries 4 MiB in 4.2 s, but every `put` and `get` of such a value failed after 10 s.
- **Cause:** An operation was hedged while its own bytes were still moving, so three copies shared the link.
- **Fix:** No hedge starts while a frame of 64 KiB or more moves at a rate that meets the deadline, and its node has not been silent for 500 ms.
  The bulk socket limits the kernel's unsent bytes, which hid that progress. If a read was hedged before its first byte and both replies arrive,
  the client closes the later one's connection, unless other operations use it. Each operation then moved 4.2 to 4.3 MB, and succeeded.
- **Cost:** If a node stops in the middle of a large frame, the hedge waits until the bytes have stopped too, and up to about 600 ms more.
  With the node paused after 1 MB on that link, a `put` succeeded in 8.2 s and a `get` in 10.8 s, each with the start of the JVM.
- **Remaining limit:** Copies can still compete if the later reply shares its connection, if the request fits the socket's buffers (about 500 KiB; megabytes without
  Linux's epoll transport), or if the link delays pings by 500 ms.
  They also compete if a put [needs more than about two thirds of its timeout](slow_replica_link_blocks_hedge.md). A node still allows 10 s for one frame.
- **Test:** `WriteTest.hedgesOnlyAfterTheTransferOfItsFrameHasEnded`, `WriteTest.hedgesATransferToASilentNode`, `RoutingTest.cancelsAHedgeWhoseLargeReplyCompetesWithTheFirst`, `TransferProgressTest`.
