# TLS connections within the limit exhausted a node's direct memory

- **Found by:** an independent tester (a model).
- **How it showed:** With a heap of 256 MiB, 7,200 TLS connections wrote 20 KB each, or 4,400 wrote 100 KB. Allocations failed for a second each on the event loop, and the node served nobody for minutes.
- **Cause:** An incomplete TLS record retains its read buffers, which no account is charged for. The limit on connections allowed for one record only.
- **Fix:** With TLS, the read buffers of all connections add up to at most `client_buffer_bytes`, and a connection needs 64 KiB of heap. With 3,700 connections, values of 20, 100 and 300 KB then got `OK` or `OVERLOADED` (one run each).
- **Cost:** A heap admits half as many TLS connections. Above 2,048 of them, the Redis port reads less than 64 KiB at a time. The native port has the same rule, but was not run.
- **Test:** `MemoryAccountTest.boundsTheUnchargedReadBuffersOfAllTlsConnections` and `AdmissionLimitsTest.leavesDirectMemoryForTheRecordsOfEachTlsConnection`, which test the bounds and not the exhaustion.
