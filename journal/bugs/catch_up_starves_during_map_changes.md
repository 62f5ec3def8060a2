# A replica did not catch up while a topology change committed maps

- **Found by:** the simulator (seed 73002296 of `SITE_SESSION` at c407f588, and five seeds with the same symptom).
- **How it showed:** An acknowledged write was missing at a healthy replica for over 3 s, while maps followed each other every 0.4 to 1 s.
- **Cause:** A source ignored a transfer request unless it had the epoch of the source's own map. The requester noticed after half a second, and the next
  map overtook its next request.
- **Fix:** A source also accepts the epoch of one of its last four maps, if that defines the shard in the same way. A transfer that has begun already
  continued across such maps.
- **Cost:** A node keeps four maps in memory.
- **Test:** `CatchUpDuringChangeTest`.
