# Other nodes' large values hid the writes of an origin with a stalled disk

- **Found by:** an independent tester (a model), on node processes. A fault of the fix of [slow_link_large_write](slow_link_large_write.md).
- **Symptom:** two replicas wrote 1 MB a second over links of 20 Mbit/s. The third acknowledged small writes as its disk stalled. New sessions read the old values until the large writes ended.
- **Cause:** peers neither fenced nor resubmitted while any slow message occupied the route, in either direction and without a time limit.
- **Fix:** `SlowLinks`. A silent stream is awaited only for a message from its origin, and only for as long as the origin awaits a write. A fence or resubmission is safe at any time, so this changes no answer.
- **Cost:** an origin's write can be aborted or resubmitted if its stream has been silent for over 11 timeouts.
- **Open:** on a relayed route the transport does not know whose message is arriving, so the writes stay hidden for up to 12 s.
- **Test:** `SlowLinkStalledOriginTest`.
