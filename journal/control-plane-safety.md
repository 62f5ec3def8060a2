# Identity, death and resets in the control plane

Removing a rule made its test in `NodeIdentityTest` or `VoterRepairTest` fail, for each of seven rules.

## Identity

Administrative connections sent no cluster id, so a node of another cluster at a dead node's address supplied reports and
maps. Checking the hello's reply would be too late for a pipelined command, so the hello names the cluster and the node, and the
receiver refuses. We assumed that Ratis checks the receiver of a request. It answered one that named another member, so an
interceptor does that now. Two clusters that were given the same `--cluster-id` remain indistinguishable.

## Death

More polls would not have helped a node at its connection limit. Each report now lists the nodes that its sender hears. The
leader applies the same evidence at every step, because a node can return between the command and the step. It does not
commit that revival: a node that dies again then needs no second command.

## Resets

| option | why not |
| --- | --- |
| require a majority of the nodes | the last survivor of three sites must be able to reset |
| an epoch from the wall clock | a group commits several maps a second, and the epoch would take 4 or 5 bytes of each token |
| stop every node that has an abandoned map | most such maps concern other nodes' shards |
| **skip a block of epochs, chosen by the first founder's id** | chosen; a token's epoch grows by one or two bytes in a small cluster |

The map records the skipped range. A node whose map is in that range continues only if its own shards are unchanged.

## Torn Raft logs

Ratis's policy `WARN_AND_RETURN` ignores everything after any damage, including acknowledged entries. Discarding the state of
every voter that fails to start is safe only while a majority is intact, and one power loss can tear all logs at the same
entry. So a last entry with unwritten parts is truncated. For any other damage the leader first removes the voter, and only a
node outside the group discards its state.

## Node ids

Reusing ids would keep sites contiguous, but old tokens name them. Tokens that name sites would need the map to be decoded, and a
denser encoding would be unreadable for released clients. Large sites therefore take ids from blocks of 64. After 1,000 random
replacements at 1,008 nodes, the ids in use form at most 36 runs of one site each.
