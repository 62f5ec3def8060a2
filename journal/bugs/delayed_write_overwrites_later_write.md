# A Redis write that the network delays overwrites a later one (no violation)

- **Found by:** the author of the earlier fix (a model), from reading, and then shown on real processes.
- **Symptom:** A proxy held a `SET` for 8 s. Its client had given up and written the key again, and the old value won.
- **Cause:** The node assigns the version when the command arrives, and the Redis protocol carries no time of sending.
- **Verdict:** It breaks no promise. A write without a reply is concurrent with all later ones. Behind the same proxy it overwrote 20 of 20 later writes in Redis 7.0 and in etcd 3.4.
- **Test:** `DelayedWriteTest` asserts what is promised: the write takes effect at its delivery, in the same order at every site. Its `isExpectedToFailToKeepALaterWriteAgainstOneThatAProxyHasHeld` requires the overwrite.

## Two executions that the cluster cannot tell apart

Clients reach node N through a TCP proxy, such as a load balancer. Connection 1 uses the site's session, and so does connection 2.

| time | execution A | execution B | what N receives and sends in both |
| --- | --- | --- | --- |
| 0 s | client X sends `SET k old` on connection 1; the proxy holds it | nothing | nothing |
| 2 s | X times out and closes connection 1 | nothing | nothing |
| 3 s | X sends `SET k new` on connection 2, and gets `OK` | the same | connection 2: `SET k new`, `+OK` |
| 8 s | the proxy connects to N and delivers the command | X, having seen that `OK`, sends `SET k old` on a new connection 1 | connection 1 opens, from the proxy's address: `SET k old` |
| 8.1 s | the proxy discards the reply | X reads the reply | connection 1: the reply, which the proxy's kernel acknowledges |
| 9 s | the proxy delivers the end of the input | X closes connection 1 | connection 1 ends |
| 10 s | X sends `GET k` on connection 2 | the same | connection 2: `GET k` |

Every node has the same input at the same times in both, so it gives the same replies. In B the cluster is healthy and the key is writable, so the
reply at 8.1 s must be `OK` ([P4](../../docs/guarantees.md)), and the `GET` must return `old` (P2). In A it must return `new`. No node does both.
To refuse in both is to refuse every first `SET` of a connection to a key that has a value. Nothing narrower is possible: no node has paused, the input has not
ended, and the proxy's delay has no bound, so the age of the stored value proves nothing. A pooled connection can be delayed in the same way, and so can a
repetition that the client then abandons. A node that refuses in every such pair therefore never overwrites a key.

## What was considered

| attempt | why it fails |
| --- | --- |
| refuse a write whose end of input has already arrived | It would pass the script, whose proxy delivers both at once, but not execution A. It also refuses netcat. |
| ask the client to confirm before the write | RESP2 allows no message but the reply, and stock clients answer none. The proxy's kernel answers TCP probes. |
| undo the write if its reply causes a reset | In A none does. In B, a client that crashes after it has read `OK` causes one. |
| date the command by TCP timestamps, or at the connection's previous reply | A proxy sends new segments on a new connection. On a pooled connection, an earlier date would lose to the writes of the same session since. |

A fix needs a time or a sequence number from the client. The Java client assigns its own versions, and is not affected.

## Independent check

Another model tried to refute this, and found no fix. The argument holds, but it needs a proxy, and covers only the site's session.

**`SESSION RUN` has the bug too**, as the script showed on node processes with one token in both writes. The token's time does not help. If the
proxy holds the first call, the node receives `new` and then `old`. If it only drops the first reply, the node receives `old` and then `new`. The
token is the same in all four calls and values are opaque, so no rule picks `new` in both.

| further attempt | result |
| --- | --- |
| refuse a connection's first write of a changed key, and accept its repetition | The departed client does not repeat, so A is right. B gets an error in a healthy cluster, which breaks P4, and stock clients do not repeat after an error. |
| assign the version, send a byte of TCP urgent data, and commit once it is acknowledged | It can work without a proxy: on Linux loopback a closed client answered with a reset, and a connected or half-closed one read its reply unchanged. A proxy's kernel acknowledges it, so A remains. It adds a round trip to each write, and a middlebox that clears the urgent flag would corrupt the reply. Not built. |
| if the end of the input has already arrived, refuse the write only if its key has changed since the connection's last reply | It would spare netcat, and narrow the bug for direct connections whose command and FIN arrive together. A remains. Not built. |

The delayed write was never acknowledged, so no acknowledged write loses its durability, and the replicas agree. What fails is the rule that a new
write supersedes the session's indeterminate ones.

A later write that is delayed on its way to the replicas is the same limit from the other side; see
[abandoned_write_beats_write_in_flight](abandoned_write_beats_write_in_flight.md).
