# A restore undoes the purged deletes of a volume that has lost `started`

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** two replicas lost their disks, and the third started with its current volume but without `started`. After `restore --lost-shards`, 100 of 100 deleted keys had the backup's value.
- **Cause:** with no verified replica the whole shard counts as damaged, so every item that no survivor has is raised above the purge horizon (`LostItems`).
- **Tried:** a replica recorded its own horizon and undamaged ranges at a rollback, and the restore skipped the items that those covered. That needs a new checkpoint record and admin command.
  Its unit tests passed, but its test on processes failed to connect in its only run. It was not adopted.
- **Test:** `testing/known-bugs/run restore_undoes_purged_delete`.
