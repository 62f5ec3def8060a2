# Refusing old sessions after an accepted loss

## Problem

After `accept-loss`, the writer of a lost write read the key's older value. Its token could not prevent that: after one read of another shard,
its context equaled that of a new session in the simulator.

## The rule

A session has a start time, which a merge lowers. It gets `DATA_LOST` for a result whose version, like the session, is not newer than an accepted loss of the key's range.

| question | option | result |
| --- | --- | --- |
| where the time is kept | in the context | Rejected on paper. Readers inherit it, so every session would soon be refused for good |
| | **beside the version floor** | Chosen |
| who compares | the node, with the time in each request | Rejected on paper. Each get grows, and a cached reply would still need the time of the loss |
| | **the client, with the time of the loss in an affected reply** | Chosen. No other message changes, and one cached reply serves old and new sessions. Clients of 448517e1 get the older value, as before |
| the token's format | only a new version | Rejected on paper. Clients and nodes of 448517e1 would refuse every new token during an upgrade |
| | only a negative version floor, 10 bytes | Built first. They ignore it. But an indeterminate write needs the same field, so one timeout made a session older than every loss, for good |
| | **that at feature level 4, and a new version with 6 bytes at level 5** | Chosen |
| when a session starts | when it is opened | Rejected on paper. A session that had only been refused during the loss would stay refused |
| | **at the request of its first success** | Chosen |

Level 4 has no format for the lost ranges, so the rule was first off there. Refusing `accept-loss` until `topology upgrade` was rejected on paper: that needs the control plane, every node and new clients
during a disaster. An acceptance without ranges now counts as the loss of the whole shard, which needs no format. It also covers those of 448517e1, and those that lost nothing.

A token without a start time counts as older than every loss.
A scan cannot know which keys are missing, so an old session is refused every scan of the range. A key that is deleted again is refused once its tombstone is purged.
