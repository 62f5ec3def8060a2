# Finding slow nodes and hot keys

**Problem.** A node that was paused for 200 of every 300 ms showed as healthy, and nothing named a key with 14,000 reads a second.

**Slow nodes.** The latency within a node cannot show a pause, because a request arrives when the node reads its socket: the paused node had a read p99 of 8 ms.
The loop therefore measures how late it is (`StallMeter`), which gave 56 and 58% for that node, and 0% for its peers. Latency does not make a node slow, since a write's
latency is mostly that of its peers.

**Keys.** Only the last option was built.

| option | verdict |
| --- | --- |
| every 31st request, as for the histograms | at 10 requests a second it has fewer than two samples in 5 s |
| the first request after each 5 ms | requests arrive in batches, so a key that is never first is never seen |
| a space-saving sketch | hashes every key on the loop, and needs separate structures for windows and latencies |
| one request of each 5 ms, by reservoir sampling, weighted by their count | one random number a request; the rest runs off the loop, and only while someone looks |

**Wrong guess.** Sampling at the replica seemed to cover Redis clients. A key with 45,000 `GET`s a second showed 24, because the Redis port's cache answered the rest. The port now counts its cache hits.
