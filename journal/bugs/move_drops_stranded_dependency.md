# A move between sites drops a dependency that was already unreachable (open)

- **Found by:** the model that wrote [the rule for moves](../moving-clients.md), in the simulator.
- **How it shows:** All copies of a message are down. A Redis client without a token reads the edit that depends on it. A load balancer then moves the client, during the same outage. The next site answers with the older message, where the first refuses it.
- **Cause:** The frontier never covers such a dot, so only the first site's past has it. The same holds for the writes of the other half of a partition, if a balancer reaches both halves.
- **Options:** Refusing every result with such a dot would be exact. But each write of a site inherits the dots of its past, so most recent values would be refused for the whole outage, which breaks P3. Assuming that a moved client
  depends on all positions refuses every shard with two members down, and all writes. Adding the dot to the past of every other site before the reply would be narrow, but needs a holder for each site. None was built.
- **Test:** `SiteMoveTest.isExpectedToFailToKeepADependencyThatWasUnreachableWhenItWasRead`.
