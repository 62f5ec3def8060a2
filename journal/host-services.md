# Name servers, the log pipe, and other blocking calls

## Problem

- With two groups down and only their names timing out, all survivors stayed `ISOLATED`. Each reconnection queued a lookup of 10 s or more on a pool of four threads, ahead of the live names.
- With a full pipe on standard error, the log line about one node's death blocked the event loops of the others.

## Lookups

| option | result |
| --- | --- |
| a larger fixed pool | Not built. Two groups of a 1,008-node cluster have 420 names, so any fixed size fills |
| Netty's DNS client | Not built. It does not block, but bypasses the host's name service switch, and adds dependencies to the client |
| only the JVM's stale cache | One caller for each name still blocks, and a library must not set it for its application. Nodes do set it, for gRPC, whose lookups are not ours |
| always answer from the cache, and refresh in the background | An administrative connection, which never retries, would fail once after each move |
| **one lookup and one thread for each name; the known addresses after 100 ms** | Chosen |

With all names timing out, nodes were ready 1.4 to 1.9 s after 4 s of packet loss. A survivor that restarted while five sites' names timed out was ready in 2.7 to 3.1 s,
against 2.7 to 2.8 s with working names. One run took 21 s. The wrong guess was a lookup in Ratis; the sources had changed during that run, and the launcher had rebuilt them.

Addresses are not saved on disk. A process that starts while a live peer's name does not resolve waits for the name server.

## Log

Logback's `AsyncAppender` with `neverBlock` replaces slf4j-simple. It is configured in code, without XML or a pattern parser. The first line takes 111 to 156 ms
in a new JVM without an ahead-of-time cache, against 84 to 103 ms (four pairs, on a busy machine). Other commands than `node` log synchronously, so they need no flush.

Three other paths led to the same pipe: the JVM's warnings (now `-Xlog:async`), gRPC's `java.util.logging` (now bridged), and the last message of a failed node,
which would have kept the process from exiting (now with a timeout).

## Other calls on the event loop

`strace` recorded the loop of a secured node through load, a peer's death and return, a backup, `status` and Redis commands. Besides sockets, futexes and thread starts, it showed:

| call | verdict |
| --- | --- |
| about 340 reads of jars and of the JDK's modules, to load classes | Kept. They block only if the program's own disk hangs and its pages are evicted, which stops the JVM's code too. Peers treat that as a pause |
| `stat` of the emulation rules | Kept. Only test clusters have the file |
| one read of `/dev/urandom` | Never blocks |

## Details: Ports

Nodes and clients try every address of a host name. While its lookups fail or time out, they use the last known addresses,
and other names are not delayed. A process that starts during a name server's outage reaches a name only once it resolves.
