# How the client detects failures and rebinds

## Problem

A site that loses power sends no reset. A displaced session must succeed within 1.5 s at p99, yet a client at a million
operations a second cannot afford a timer for each request, and one with 1,000 nodes cannot ping them all.

## Design

- Due times live in an array that a 10 ms tick scans, so starting and ending an operation are a few stores. The whole
  client costs 1.0 to 1.6 µs of CPU for each 256-byte read with 1,024 in flight, and more when the host is oversubscribed.
- A link is *silent* only while a reply is overdue and nothing at all arrives. The silence is added to the node's
  distance, so new requests move to the next replica as soon as that is faster. Only then is the node pinged. A ping after
  20 ms of quiet was rejected on paper: on a lightly used WAN link it would follow nearly every request.
- One node of the bound site is pinged every 100 ms, which also supplies the live set and cluster time.
- A tick adds at most 50 ms of silence, so a pause of the client is not taken for the death of every node.

## What the benchmarks changed

Single runs with 12 sites at 6,000 ops/s, on a shared 32-core host with a load average of 67 to 100.

| workload | change | rebind p99 | avoidable refusals |
| --- | --- | --- | --- |
| two-group-outage | first version | 412 ms | 31 |
| two-group-partition | wait 2 s for a replica to return | 1,499 ms | 0 |
| two-group-partition | and detect a partition in the client | 553 ms | 0 |

The first version failed a write at once if only one of its replicas was up. The 31 refusals came about 3 s after the
heal, while the nodes' processes were still starting, and the client has no evidence that distinguishes this from a long
outage. It now waits 2 s without sending. The price is that every unavoidable refusal takes 2 s too.

In a partition the bound site answers pings and reports isolation only after its own 1 s timeout. The client now leaves
when every independent site that it uses, and at least three, has been silent for 300 ms. The first of the two partition
runs also had overloaded nodes, so part of that difference is noise.

## Details: Behavior under failure

| event | what the client does |
| --- | --- |
| a reply is 20 ms or 25% late | sends the request to the next replica too; 5 hedges and then at most 5% of requests, unless the node is silent for 100 ms |
| a reply is 500 ms late, and the node answers other requests | moves on to the next replica, for up to 100 requests a second after a burst of 2,000 |
| a node is slow or silent | adds the observed delay to its distance, so new requests go elsewhere; closes the connection after 2 s |
| a replica refuses | tries the others at once, then backs off with jitter until the timeout; later passes are limited to 20% of requests |
| too few replicas are up, or every survivor lacks the session's version | from 3 s after the fault, fails as soon as the survivors have refused, [usually](earlier-verification.md#the-audits-result) within 250 ms. Before that, and while a replica is starting, it waits |
| the replicas are up, but the links to all of them drop traffic | fails with `UNREACHABLE`, usually within 250 ms, once its connections have timed out after 2 s. No node forwards requests |
| no site of the map is available for 2 s | asks the seeds for a newer map |
| a host name resolves slowly or no longer | uses its last known addresses after 100 ms. A failed connection moves on to the name's next address |
| another node has taken a node's address | closes the connection, and resolves the name again |
| the bound site is silent for 500 ms, reaches no independent site for 300 ms, or reports that it is unavailable | probes all sites and rebinds to a near one outside its failure groups. Healthy connections stay open |
| the preferred site is back | waits 1 s plus a random time, then moves traffic back over the return period |
| a node sheds requests, or all its replies are 500 ms late | lowers its concurrency limit for that node, uses other replicas (outside the retry budget if they are not congested), and queues; refuses with `OVERLOADED` once the queue holds a second of work. While it keeps overflowing, that limit falls to 100 ms and shed requests are not retried |
| the same, within 10 s after any node has returned | queues and retries until the timeout, and sends the oldest operations first, unless the queue has overflowed for 5 s |
| the topology changes | fetches the new map |
| a key's home is not in its map, or a token is ahead of its estimate of the time | asks a node before it reports a permanent error |

Every attempt of a write that may have been stored carries the same version, so retries and hedges take effect once.
Versions come from the cluster's time, never from the client's wall clock. Values of 128 KiB or more travel on a second
connection once the client knows their size.

A connection closes after two minutes without a request. After 30 s without an operation or a health check, a client is idle. It
keeps one connection, pings or reconnects twice a minute, and rebinds only at its next use. Waiting requests and large values stay on the heap,
so a socket needs less than 1 MiB of direct memory. If the JVM has no memory for a request, that request fails with `OVERLOADED`.
