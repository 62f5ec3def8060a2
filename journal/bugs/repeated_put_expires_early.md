# A put that was repeated after a short suspension expired early

- **Found by:** a reader of the code (a model).
- **Symptom:** By reading: a value could expire early by its retry's transit time, if the client was suspended just before the put and the first reply was lost.
- **Cause:** A repetition keeps its expiry, and its deadline allowed for its own transit. A node cannot tell a long transit from a suspension of that length.
- **Fix:** The Java client adds the round trip to the key's farthest replica before the first attempt, and gives a repetition no allowance.
- **Test:** `AttemptDeadlineTest.repetitionShortensNoTimeToLiveAfterASuspensionOfAnyLength`.
- **Cost:** A time to live is longer by that round trip, as the topology states it. If a repetition takes longer, the put is indeterminate.
- **Second fix:** A Redis port, whose `PTTL` must not exceed what was set, and a client whose topology states no round trips had kept the allowance. Any client now gets it only once a time sample of its bound site,
  requested after the first attempt, proves the time from which the time to live counts. The test runs for a Redis port too. Such a repetition waits for a ping. Without round trips in the topology, it can fail as indeterminate if the client's site has failed and the others are distant.
