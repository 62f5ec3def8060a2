# A storm of connections exhausts a TLS node's file descriptors (open)

- **Found by:** an independent tester (a model). Release 0.4.0 reaches the limit too.
- **Symptom:** 12,000 to 24,000 unauthenticated sockets reconnect to a node with 1,024 to 4,096 descriptors. If storage opens a file at the limit, the node exits: in 2 of 3 runs with frequent checkpoints, and 0 of 4 with the default.
- **Cause (by reading):** `ConnectionAcceptor` counts and evicts a socket on a handshake thread, so the accepting thread runs ahead without a bound.
- **Not attempted:** counting on the accepting thread, which would then pause. The systemd unit's limit of 1,048,576 is out of such a storm's reach.
- **Test:** `testing/known-bugs/run tls_storm_exhausts_descriptors`, which is expected to fail.
