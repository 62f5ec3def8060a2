# Redis clients that a load balancer moves between sites

## Problem

Clients without a token share the session of one site. The shipped HAProxy configuration moves them when their site fails, and back when it returns.
The next site had none of their past. In the simulator, a client missed its own write if its site and the second copy failed just after the reply, or if the next site had been cut off.

## Options

Only the last was built. The others were rejected on paper.

| option | result |
| --- | --- |
| never move such clients | Exact, but they get no service while their site is down |
| after a site has left the frontier, new connections depend on all earlier positions | A node cannot tell moved connections from its own, and a balancer can move before the site leaves, or without that. A shard with two members down is never covered, so all writes would be refused in an outage of two groups, and at 1,000 nodes in almost any |
| the same only for moved connections, marked by the PROXY protocol | The same refusals for the clients that the move should help, and a new protocol before TLS |
| lease grantors in five groups | Every read needs a round trip to other sites |
| answer a result once every site's frontier covers it | Needs no help from the balancer, but a write takes the frontier's allowed age plus the clock bound: 2 to 3 s |
| **answer once the frontier covers the result, and leave 3 s between two sites** | Chosen |

## The rule

A check of `/ready/redis` tells a node that a balancer uses it. For the next minute (`MovingClients`):

1. It answers a result only once its frontier covers it. Every live replica then has the result, so no failure of two groups can strand it.
2. It runs a command under its frontier, and only if that is at most 2 s old.

The balancer lets no client reach a site within 3 s after it has left another. The next site's frontier is then past every earlier result. The third second is the bound on clock differences.

The rule does not apply to all nodes, because a lone write without a token would take the frontier's lag instead of one round trip. A site of over 32 nodes, or under load, already paid that.

HAProxy has no fetch for "uses its backup servers". `be_conn_free` is -1 if any server in use has no `maxconn`, which tells that without a second list of the servers.

An independent tester (a model) found that after a reload, HAProxy's old process kept pooled connections at the site that the new one had left: 30 of 40 reads missed a write.
A reload now closes them, and counts as a move. The first connection after each start or reload therefore waits 3 s. Only that tester's script has checked this.

## What remains

- A move between the halves of four groups. Unreachable dependencies, failed writes and larger clusters have [further rules](bugs/move_drops_stranded_dependency.md).
- Two balancers that use different sites at the same time give two sessions.
