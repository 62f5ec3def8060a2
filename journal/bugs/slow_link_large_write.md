# A value of 4 MB could not be written over links of 20 Mbit/s

- **Found by:** an independent tester (a model).
- **How it showed:** Each put failed after 5 s, although the value took only 1.6 s to reach a follower.
- **Cause:** The origin aborted every write after the failure timeout, whatever its size.
- **Fix:** A node that has been receiving one message for a quarter of the timeout says so in the transport's
  acknowledgments. The origin then waits up to ten timeouts, and peers neither fence nor resubmit. A timeout by size alone
  would have kept the origin capped for that long when its followers are dead.
- **Cost:** The id of a transport acknowledgment has a new value, which older nodes ignore. An origin is capped while such a
  write takes over 1.5 s.
- **Relayed routes:** Each end sees only its own link to the relay, and statuses wait behind the value. Route probes do not, so from feature level 3 a new type
  of probe says that the sender's link is slow. Never fencing a relayed origin was tried first, and stopped the fences of one with a stalled disk (`FenceTest`).
  The relay forwards only whole messages, so both links together must take under ten timeouts. Any slow message on those links, also of
  another node, delays the fence and the resubmissions of a relayed origin, [by up to 11 timeouts](large_writes_hide_stalled_origin_write.md).
- **Test:** `SlowLinkWriteTest`, `InboundConnectionTest`.
