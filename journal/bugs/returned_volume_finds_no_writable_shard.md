# A removed node could not return its rows if no member had data

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** Two replicas were replaced by force, and the third lost its disk before the copy. Both removed nodes started with their volumes, and every returned
  row got `RECOVERING`. After `accept-loss`, 200 of 200 acknowledged keys were absent. One removed node and two lost disks showed the same refusal.
- **Cause:** The return uses ordinary writes. A node without its data opens no stream until the losses of all its shards are declared, and only commands that also
  accept them did that. In the tester's run three of five voters had no state either, so no second member could be added.
- **Fix:** A removed node that has rows declares the blocking losses, without accepting them (`BlockingLosses`).
- **Safety:** A declaration ends no refusal of reads, and a volume that is remounted after it still offers its rows. A node that the shard has dropped declares
  nothing: it may lack purged deletes, and members without data have no purge horizon.
- **Cost:** After such a declaration, remounted volumes no longer end the refusals by themselves, in any lost shard of those members. They need `accept-loss`.
- **Still open:** With one active member and no majority of voters, the rows return only after `topology reset-control`. An attempt to let the removed founders
  vote elected no leader in 35 s, and was undone. An `accept-loss` before the reset gives up the rows, as the script shows.
- **Test:** `LastVolumeReturnTest`.
