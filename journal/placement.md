# Placement

## Problem

Each home needs 3 or 4 sites that pairwise share no failure group, with a second replica nearby and equal load on all
nodes. Heartbeats cost per shard and per peer, so neither may grow with the cluster. Keys change shards only by a split
and shards never merge, so every change must split as little as it can.

All figures are computed by the planner, for workloads/topology.yaml unless stated.

## Choosing sites

| option | load per node | mean write round trip, 3 replicas | writable with both large groups down, 3 replicas |
| --- | --- | --- | --- |
| nearest independent sites, greedily (the first version) | 0.29 to 1.82 | 44.7 ms | 75% |
| local search that moves one replica at a time | 1.00 | 57.0 ms | 58% |
| local search with chains of two moves (chosen) | 1.00 | 46.7 ms | 75% |

Single moves stop at the first balanced state, because from there every move unbalances two sites. Chains of two include
swaps. They are pruned by their effect on balance, which depends only on the two ends of the chain.

The result is optimal here in two respects. `na4` and `eu3` are each nearest to three other homes and have room for two,
so two homes must take a more distant site. The five sites of the large groups hold 15 replicas of 12 sets, so at least
25% of keys have a replica in both.

Minimum-cost flow would be exact, but cannot express overlapping groups; it was not built.

Wrong guess: we expected the term that spreads outage exposure to produce the 75%. Without it this topology gives the
same. It stays because, over 180 random topologies of 8 to 14 sites, it raises the writable share under the worst pair of
groups from 57.2% to 60.1% on average.

## Choosing nodes

A home's keys are spread over all nodes of each of its sites. Moving whole shards to new nodes would need no splits, but
would leave all local traffic of a site on one node. The n-th nodes of all sites form a lane and share shards only with
each other, which gives 7 shards and 9 peers per node at any size.

Growth is what fragments shards: an exact share for a new node is a slice of every other node. The balancer therefore
takes a share in a bounded number of transfers, from the most loaded nodes. Growing from 1 to 84 nodes per site, one at a
time, worst values on the way:

| transfers per share | highest load | most shards on a node | final map |
| --- | --- | --- | --- |
| 3 | 1.21 | 22 | 215 KB |
| 4 | 1.15 | 31 | 280 KB |
| 6 (chosen) | 1.09 | 44 | 404 KB |
| 8 | 1.10 | 58 | 523 KB |
| 1,000, in effect unbounded | 1.00 | 585 | 4,335 KB |

Growing in one step gives 1.00, 7 shards and 115 KB. If each site picks its slices without following the others, the
lanes mix, and the most peers of a node go from 9 to 103.

The first map is the same computation, started from one shard that has all keys and no members.

## Left as it is

A home has one set of sites, so a site's load changes in steps of a third or a quarter per policy. After a drain the
highest load is 1.08 to 1.19. Giving a home two sets would even that out, at the cost of more shards and peers.

## Unequal homes

With one home at weight 10 and 10 nodes a site, the busiest node holds 2.03 times the mean. `NodeAllocator` alternates
between dividing nodes by the sites' shares and placing replicas for those sizes. Each of the 12 homes in turn, 120 nodes:

| option | highest load | in the worst keyspace | most that a home's write round trip grows |
| --- | --- | --- | --- |
| balance first, with a tolerance of 1.15 | 1.05 to 1.18 | 1.11 to 1.19 | 16 to 104 ms |
| start from the sets of equal homes, and forbid slower writes (chosen) | 1.05 to 1.19 | 1.11 to 1.22 | 0 |

Wrong guess: we expected the tolerance alone to protect latency. A small site holds only three or four homes, so one
more is 25% and exceeds any useful tolerance, and the search then moved second replicas.

The load is data, and so writes. Reads cannot be balanced too: the busy home has 48% of them and at most a third of the
replicas. Its nodes serve 2.9 to 3.6 times the mean, which the report shows. Weights are declared; measuring them was not
built. None of this was run on nodes.

## The survivors' load

`SurvivorLoads` counts the homes whose reads a site serves in each outage. With both large groups down and 3 replicas it
gives na4, eu4 and eu3 3, 3 and 2; their measured bytes were 2.7, 3.2 and 1.8 times the usual.

| allowed write round trip | worst survivor, 3 / 4 replicas | mean write round trip | most that one home loses | writable in the worst outage, 3 replicas |
| --- | --- | --- | --- | --- |
| no slower (default) | 3 / 4 | 46.7 / 44.7 ms | 0 | 75% |
| 80 ms | 3 / 3 | 46.7 / 46.7 ms | 16 ms | 75% |
| 90 to 250 ms | 2 / 2 | 58.7 / 58.7 ms | 56 to 64 ms | 67% |

2 is the minimum while a home has one set. 3 and 4 are the minimum at no cost: only na4 is near enough to na2 and na3, and
with 4 replicas to na1. Halving the surge thus costs the mean write 26 to 31% at all times, so the operator chooses.

An integer program (CP-SAT, 15 s a run) with 15% writes and 20% remote reads agreed for 3 replicas: 2.22 now, a proved
2.17 at no cost in mean latency, 1.95 for 5 ms, 1.69 for 15 ms, and a proved minimum of 1.65. It did not converge for 4.
The search therefore uses the simpler model. It lowers a limit by 10% at a time and minimizes the total excess, since the
maximum itself does not fall until the last of several outages is fixed.

## Details: How replicas are placed

For each policy (replica count and regions), every home gets one set of sites that pairwise share no group. The set
contains the home, unless the home is drained or outside the regions. Among such choices, a local search prefers, in
this order:

1. equal data per node;
2. the lowest load on the busiest survivor of any two groups, as far as that makes no write slower than allowed;
3. in a change, few moved replicas;
4. a second replica near the home, since a write waits for it;
5. equal data per node over all policies together;
6. few keys that any one pair of groups makes read-only;
7. short distances to the other replicas.

Balance comes first, so a site that is nearest to too many homes serves only some of them. In the default topology, 10
of 12 homes get their nearest independent site with three replicas, and all do with four.

Within a site, the keys of each home are divided equally among the nodes by partition hash. The n-th node of a site
shares shards only with the n-th nodes of other sites. Keyspaces with the same policy share shards, and keys with no
home are hashed over all of them. In the default topology a node therefore has 7 shards and at most 9 peers, whether a
site has 1 node or 1,000.

## Details: The report

bin/causalkv placement [--topology FILE] [--nodes-per-site N | --nodes N] [--json]

| JSON field | contents |
| --- | --- |
| `balance` | The lowest and highest load of a node, relative to the mean; the most shards and peers of any node |
| `sites` | Each site's `node_count`; its reads per node relative to the mean, usually (`read_load`) and in its worst outage (`outage_read_load`, `worst_groups`) |
| `homes` | For each keyspace and home: its sites, and the round trips that a write from the home waits for |
| `replica_sets` | Each shard's sites, nodes and share of keys |
| `nodes` | Each node's share of keys, shards and peers |
| `group_pairs` | For each pair of groups: the shares of keys that stay `readable` and `writable`, also by keyspace |

A load in `balance` is a share of the stored data, and so of the writes. Shares count every keyspace equally, the default
one included, and every home by its weight. Each policy is balanced by itself, so keyspaces of different sizes do not
unbalance the nodes. With equal weights, the sites of a new cluster get equal shares even if their node counts differ.
Counts that are not multiples of each other mean more shards and peers: up to 26 and 24 a node with 5, 7, 10 and 12.

## Details: Unequal homes

In the default topology, with any one home at weight 10, the busiest of those 120 nodes has 1.05 to 1.19 times the mean
load, and a node has up to 44 shards and 33 peers. No home's writes get slower: only the distant replicas move for balance.
Reads stay where the users are, so the busy home's nodes serve 2.9 to 3.6 times the mean reads. If reads limit your
nodes, add more there.

## Details: Load in an outage

The users of a failed site rebind to a near one, and read from the replica that is nearest to it. Sites that fail together
tend to have the same neighbor, which then serves them all. Spreading their second replicas lowers that load and makes
their writes slower. In the default topology:

| `allowed_write_round_trip_ms` | busiest survivor's reads, with 3 and 4 replicas | mean write round trip, with 3 and 4 replicas |
| --- | --- | --- |
| 0 | 3 and 4 times the usual | 47 and 45 ms |
| 80 | 3 and 3 | 47 and 47 ms |
| 90 | 2 and 2, the minimum | 59 and 59 ms |

At 90, the worst pair of groups also makes 33% instead of 25% of the keys with 3 replicas read-only. These figures are
computed, for users who read only keys of their own home. A running cluster keeps its replicas until `topology rebalance`.
