# A client that reaches no replica of a key is refused, although its site's node reaches one (open)

- **Found by:** the audit's scenario `failed_links`, in 158 of 100,000 requests.
- **Symptom:** The links from the client's site to all replicas of a key fail, with every node up. Requests for that key fail with `UNREACHABLE`.
- **Cause:** Nodes relay only each other's messages, and forward no request.
- **Not tried:** Forwarding needs a peer message, a bounded table of requests, and a rule for keyspaces that exclude regions. A client that rebinds to another site is served.
- **Test:** `AvoidableRefusalTest.isExpectedToFailToServeAClientThatReachesOnlyANodeWithoutAReplica`.
