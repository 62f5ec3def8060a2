# A client's requests are never forwarded if the network rejects its connections to the replicas

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run rejected_links_are_not_forwarded`, which is expected to fail.

**Kind** refusal.

**Trigger** One fault. Four sites, all nodes up and connected to each other. A firewall answers a Java client's packets to the three replicas of a key with a TCP reset, or with ICMP "host unreachable". The client has no open connection to them, and reaches its own site's node.

**Expected / Got** Expected forwarding after about 3 s. Every get and put gets `UNREACHABLE` after the whole timeout of 5 s, for as long as the links are down (watched for over 30 s). The Redis port of the client's site serves the key meanwhile.

**Runs** 3 of 3 with resets; 1 of 2 with ICMP.

**Control** The same packets are discarded silently: 2 of 2 not reproduced; requests are forwarded after 2.4 s.

**Cause** `client/.../engine/NodeLink.java:330` sets `timedOut` only after 2 s of silence, and `Router.java:191` opens a gateway connection only if `hasTimedOut()`. A connect that fails at once never qualifies. The emulation and the simulator only discard data. By reading, a host name with two addresses has the same effect with silent loss: its connect timeout is 1 s (`NettyConnection.java:208`).

**Fix to try** Also use the gateway when connects to a node have failed for 2 s while the cluster reports it as live.
