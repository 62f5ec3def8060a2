# Restricted containers, keys and host names

## Problem

Of nine restrictions that container platforms apply, a node failed under four (a `noexec` or read-only temporary directory, a collector in `JAVA_TOOL_OPTIONS`, a changed user id), and named no cause under two
(a volume of root, no direct I/O). With the hosts `kv_1.my_net` or `kv1.1b`, writes worked and the control plane never elected a leader.

## Native libraries

| option | result |
| --- | --- |
| extract to the data volume | Not built. It can be `noexec` too, or full |
| a setting for each library's directory | Not built. There are four libraries, and the default would still fail |
| **unpack them at build time into `lib/native`** | Chosen. It adds 38 MB for two architectures |

Without epoll, a node cannot read a socket's state, which dates the writes of Redis clients that have left. A slow reader was also cut off. A second implementation for NIO would serve only platforms that nobody tests, so the node refuses to start.

## Keys

Netty's BoringSSL has no setting for the signature algorithms that it accepts, and lacks P-521 and Ed25519.

| option | result |
| --- | --- |
| the JDK's TLS everywhere | Not built. It would change the data path of every secured cluster for two rare algorithms |
| refuse both algorithms | They are what OpenSSL and cert-manager offer |
| **the JDK's TLS for a node with such a key** | Chosen. Clients and the control plane always use it. A rotation to such a key is refused, because the peers that have not rotated yet could not verify it |

A trial handshake in memory replaces further checks of single fields. It finds a missing host name and a wrong key usage.

## The layout

| layout | result |
| --- | --- |
| the state directory in a read-only ConfigMap | A new cluster refuses requests until `accept-loss` |
| the state directory in a copy for each pod | After a restart of two pods, their intact volumes count as lost |
| fall back to the data volume, and create shards by default | Not built. Three empty volumes would silently become an empty cluster |
| **`--single-volume`, and `cluster create` once** | Chosen |
