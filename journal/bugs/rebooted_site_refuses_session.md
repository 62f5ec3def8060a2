# A site whose nodes have rebooted during an outage refuses commands without a token

- **Found by:** the model that fixed [stale reads after an image of a machine](w6a_machine_image_site_session.md), in the simulator and on node processes.
- **How it shows:** a replica is down, and the only node of another site reboots. That site answers every Redis command without a token with `ISOLATED` until the replica returns or is removed.
  Commands with a token are served, and commit c407f588 served both.
- **Cause:** that fix. A record from before a reboot may be from an image, and the frontier cannot replace it while it has a cap or a gap.
- **Status:** open. [Two executions](w6a_machine_image_site_session.md#why-a-power-loss-is-refused-too) show that the keys of the missing node's shards must be refused. Reads of other shards need not be.
  Serving them takes a lease for reads alone, under a past that covers every position before the reboot, and so a new message. No code was tried.
- **Test:** `testing/known-bugs/run rebooted_site_refuses_session`, which is expected to fail. The simulator's oracle exempts this refusal.
