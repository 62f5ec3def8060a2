# Forwarding the requests of a client that reaches no replica

*Problem.* Nodes relayed only each other's messages. If the links from a client's site to all replicas of a key failed, the client got `UNREACHABLE` with every node up:
158 of 100,000 requests in the audit's scenario `failed_links`. One failed link suffices beside a sole survivor.

*Choice.* The client replaces the **connection**, not the request. Its hello asks a node of its site, the gateway, to forward everything to the replica (`GatewayConnection`, `RequestForwarder`).
Routing, hedging, limits and indeterminate writes then work as on any link, and the gateway authenticates, authorizes and admits as usual. The peer messages use the routes that `PeerRouter` already finds on demand.

| rule | reason |
| --- | --- |
| The direct connection must have timed out (2 s) or failed to connect for as long, the cluster must report the node as live, and every reachable replica must be unavailable or have shed the request | A dead node leaves the live set sooner, and an overloaded one answers pings, so neither opens further connections |
| The gateway repeats pings, and nothing else | Messages are lost until it has found a relay. A second copy of a transaction could run too |
| The client pings every second, and probes the direct link every 2 s | An unused route ends after 3 s |
| Operations wait only for the first try; later ones alternate with direct connections | Otherwise a key that the gateway cannot reach either would no longer fail within 250 ms |
| No forwarding at a gateway in a region that the keyspace excludes | A relay keeps the regions only of the keyspaces that both ends may hold |
| 1,024 requests at most, for 6 s each, on the lane of transfers | Large values must not delay the streams |
| Once a lane's buffer is half full, `OVERLOADED` replaces each reply to a read of over 8 KiB, also at a relay | A full buffer drops the replies to writes too |
| Pings have a reserve of 1,024 more | A client closes a connection whose ping is refused. At the limit it failed its requests in flight, and waited for the direct link to time out again |

## Options that were only reasoned

| option | why not |
| --- | --- |
| A request type that wraps another | Every switch over requests, in authorization, admission and metrics, would have to unwrap it |
| The gateway chooses the replica | It would repeat the client's routing and its knowledge of refusals |
| Forwarding after 0.5 s of silence | At the start of each partition of a site, all its clients would open a connection for each replica |

## Measurements

`PARTIAL_PARTITION` was changed for these runs, so that its links fail for the sites' clients too, for 14 s, and operations have the default timeout of 5 s.

| | seeds with an avoidable refusal |
| --- | --- |
| no forwarding | 21 of 200 |
| forwarding if no replica is reachable | 10 of 1,000 |
| also if the reachable ones lag or have stalled | 1 of 1,000, after a rebind; not traced |

The first request on a failed link takes about 3.2 s: the timeout, and the search for a relay. With a timeout of 2.5 s it therefore still fails.
On seven node processes, with five links of one site cut, its Redis port served 80 of 80 pairs of `SET` and `GET`, with values of up to 2 MB; one pair took 3.3 s.

## A wrong guess

*The gateway's own probe is enough to find a healed link.* A gateway that refused at once ended the probe with it, and postponed the next direct connection (`OutageTest`).
