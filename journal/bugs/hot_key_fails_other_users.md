# Scripts on a hot key delayed and failed other users' commands in Node

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** Beside 200 scripts on one key, the median `GET` of other keys took 4.9 s, and some `INCR`s were indeterminate.
- **Cause:** All commands shared 32 connections, whose replies keep their order, and one timeout closed a connection.
- **Fix:** A call gets an idle connection. A connection closes only when all of its unanswered calls have timed out.
- **Cost:** See [the design](../package-concurrency.md).
- **Test:** `client/node/test/concurrency.test.js`.
