# A busy node accepted one connection in each iteration

- **Found by:** a model, while it measured [concurrent `MGET`s](concurrent_mgets_block_event_loop.md).
- **How it showed:** The first `PING` of a connection behind 400 others took 5.7 s, in iterations of about 15 ms.
- **Cause:** `ConnectionAcceptor` allowed 256 accepts. Netty's epoll transport continues only if a read has filled its buffer, and for an accept it compares the new descriptor with 1.
- **Fix:** The listening socket ignores that test.
- **Cost:** An iteration can now include 256 accepts, as was intended. The [reconnect storm](../reconnect-storm.md) was not measured again.
- **Test:** `ConnectionAcceptorTest.acceptsAllWaitingSocketsInOneIteration`.
