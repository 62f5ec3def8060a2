# A shard needs an operator after a remount and one wiped disk, although it has lost nothing

- **State:** open. It refuses requests, and gives no wrong answer.
- **Found by:** an independent reviewer (a model), once the simulator [accepted only the losses that its faults explain](../loosened-checks.md).
  Such refusals then failed 7 of 200 seeds of `VOLUME_FAULTS`.
- **How it showed:** A node ran without its volume, heard its peers, and followed no stream of the shard. Its volume returned as a peer's disk
  was wiped. Only one disk was then missing, but the shard refused its keys until `accept-loss`. The manual promises that it serves again.
- **Cause:** `DiskTracker.handleEchoedStatus` lists an origin in the host record as soon as that origin's status arrives, and for all shards.
  The volume then counts as lacking that origin's writes, although the temporary disk has acknowledged none.
- **Not tried:** List an origin for one shard, and only when its first write arrives. That changes the host record's format and the status, in which a
  node announces that it can acknowledge, and delays that write. A crash between the listing and the acknowledgment would still need an operator.
- **Test:** `UnusedTemporaryDiskTest.isExpectedToFailToRecoverIfTheTemporaryDiskHeardItsPeers`. `DestroyedCopies.canNeedOperator` exempts
  this case by `listedOriginIds`; a fix must remove that.
