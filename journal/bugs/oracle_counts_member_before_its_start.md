# The simulator required writes before an activated member could acknowledge them

- **Found by:** the simulator (seeds 57007409 and 57044547 at c407f588).
- **How it showed:** A shard's survivors were in one group. A write was refused within 0.3 s of the map that activated a member in
  another group, which that member had not received yet. The seed failed with `UNAVAILABLE`.
- **Cause:** An error of the oracle, which took the map as effective at its commit. A new member withholds its acknowledgments up to the
  start position of its stream, because earlier fences did not have its promise.
- **Fix:** For a refused write, the oracle counts a member from that position.
- **Cost:** For about a second after an activation, a shard that only the new member makes writable is not judged.
- **Test:** `ActivationTest` requires the first write at the start position to succeed.
