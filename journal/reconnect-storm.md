# Taking back all TLS clients after a restart

## Problem

A node should take back 30,000 TLS connections within 5 s. The test host allows 20,000 descriptors, of which a node gives
half to clients, so the runs used 9,900. Each connection reconnects like the Java client's, with a backoff of up to 500 ms
and a timeout of 2 s. The node was killed and restarted, with a 1 GiB heap, on a shared 32-core host.

| version | CPUs, load average | after the port opened |
| --- | --- | --- |
| handshakes on the node's loop | all, 28 | 1,726 connected after 12 s |
| on up to 8 threads, newest first | all, 19 | all after 2.2 s and 1.9 s, with no timeout |
| the same | 2 shared, not recorded | 2,025 after about 6 s, almost none of them in the last 5 s |
| and 256 accepts in each iteration | 2 shared, 60 | all after 12 s |

A handshake took about 0.6 ms of CPU. Half of that was in the TLS library and a third in system calls, so no single
saving would have been enough. Session tickets were not tried: a resumed TLS 1.3 handshake still does the key exchange.

The collapse came from the order. Once the queue is longer than the clients' timeout, serving the oldest first spends
all time on clients that have left. Serving the newest first was not enough on two CPUs: the accepting thread took 16
sockets for each 8 handshakes, so the real queue was the kernel's, which is first in, first out.

## What is not known

30,000 connections were not run, because the separate machines allow 20,000 descriptors too. With 10,000 real client engines
and four cores for the node, [all were back](earlier-fault-performance.md#clients-after-a-restart) 3.9 to 4.7 s after the port
had opened, at up to 4,000 a second. That extrapolates to about 12 s from the restart for 30,000, so **the target is not met**. The
clients had four cores too, and which side was the limit is not known.

## Details: Limits

- After a restart, each client repeats its TLS handshake, for about 0.6 ms of the node's CPU time. On a shared 32-core host a
  node took back 9,900 connections in about 2 s; 30,000 in 5 s with 8 free cores is extrapolated.
