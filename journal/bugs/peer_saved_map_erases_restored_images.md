# Another node's saved map erased the moved shards of restored machine images

- **Found by:** an independent tester (a model).
- **How it showed:** All volumes were lost. Three nodes returned from images of before an `add-node`, beside the added nodes with their state directories. `accept-loss` succeeded, and 103 of 200 keys were absent. No release had this.
- **Cause:** The [first fix](saved_map_erases_restored_volumes.md) compared a volume only with its own node's saved map. The restored nodes took the map from their peers, and dropped the shards that they had never handed over.
- **Fix:** One rule for maps from any source replaces that check. No map drops a live member before it has sealed its stream, so an unsealed copy that a map drops is old (`OldCopyCheck`). The node defers that map, and asks the present members. It deletes the copy if one is intact, and otherwise exits with status 2 after 10 s.
- **Cost:** An old volume in a healthy cluster needs no operator any more. It does if all present members of such a shard stay down for 10 s. An image from between the seal and the drop is not recognized. The simulator does not defer maps, which it delays at random anyway.
- **Test:** `OldCopyTest`.
