# A reader took the connections that are reserved for administration

- **Found by:** an independent tester (a model).
- **Symptom:** A user with only a read right held 296 connections of a node with a limit of 40, and `backup create` failed.
- **Cause:** The node trusted the `administrative` byte of the hello.
- **Fix:** Only a node or a user with `admin` on `*` uses the reserve. Others count as clients.
- **Cost:** Other users' commands, such as `status`, fail on a node that has its maximum of clients.
- **Test:** `ConnectionQuotaTest.keepsTheReservedConnectionsForAdministrators`.
