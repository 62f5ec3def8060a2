# The saved map erased the moved shards of restored volumes

- **Found by:** an independent tester (a model).
- **How it showed:** All volumes were restored from snapshots of before an `add-node`. `accept-loss` succeeded, and 103 of 200 keys were absent. No release had this.
- **Cause:** The nodes installed the [saved map](lost_map_drops_failure_groups.md), and dropped the shards that it gives to others, whose volumes were empty.
- **Fix:** A node whose volume has a shard that its saved map takes away exits with status 2, and names the three ways on. It cannot tell whether the shard's present members are intact, so it refuses in both cases.
- **Cost:** One such old volume in a healthy cluster now needs an operator, who empties it.
- **Test:** `OldCopyTest`, since [a wider rule](peer_saved_map_erases_restored_images.md) has replaced this fix.
