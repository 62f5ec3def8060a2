# Later time origin reads stale (open)

- **Found by:** an independent tester (a model), on node processes.
- **Trigger:** an image of a whole machine from before a restart of all nodes, the other holder down, and clocks behind.
- **Symptom:** the writer reads the older value.
- **Cause:** By reading, the token's time origin is above the new one, and `Stamp.precedesTimeOrigin` tests only for a lower one.
- **Status:** No fix is finished. Proposal: Treat every other time origin alike.
- **Test:** `testing/known-bugs/run later_time_origin_reads_stale`, which is expected to fail.
