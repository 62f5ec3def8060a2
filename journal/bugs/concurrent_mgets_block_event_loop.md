# Hundreds of concurrent large `MGET`s delay every other connection (open)

- **Found by:** an independent tester (a model).
- **How it shows:** 400 connections each send one `MGET` of 4,096 keys. A `PING` on another takes 2.3 to 2.8 s on a loaded host, against 0.1 s with 5 connections.
- **Cause** (by reading): `RequestScheduler` gives each connection a turn, whatever that costs, and each such turn takes about 10 ms.
- **Fix to try:** order the turns by the time that each connection has used, with its pending input as the first estimate.
- **Test:** none. The tester's script judges a time.

The tester also saw these without a script: one `SESSION RUN` of 32,000 `INFO`s blocks the loop for 0.7 to 1.6 s (`SessionRun.advanceRun` never yields), and 300 concurrent `DEL`s of one hash with 4,096 fields and a key of 900 bytes delayed a `PING` by 5.7 s.
