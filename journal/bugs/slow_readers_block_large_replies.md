# Clients that did not read kept others from reading a large value for 10 s

- **Found by:** an independent tester (a model).
- **How it showed:** 20 connections asked for a value of 4 MiB and read nothing. Another client's `GET` of it got `OVERLOADED` until the stall timeout closed them.
- **Cause:** Stalled clients were closed after 1 s only while the account was above its limit. Replies are refused before they exceed it, so it stayed just below.
- **Fix:** A request that is refused for the memory of other connections also shortens the stall timeout. One `GET` was then refused, and the next, a second later, succeeded.
- **Cost:** Under that shortage, a client that stalls for over 1 s is closed, as the documentation says. With 500 such connections, each with 100 pipelined commands,
  large replies were still refused for about 9 s, while the node worked through those commands.
- **Test:** `MemoryAccountTest.shortensTheStallTimeoutWhenConnectionsBelowTheLimitBlockARequest`.
