# The reserve took a volume below its minimum of free space

- **Found by:** an independent tester (a model), on node processes, in the check of [another fix](full_disk_restart.md).
- **How it showed:** Volumes with 552 MiB free had 471 MiB after the upgrade, and every write got `OVERLOADED`.
- **Cause:** `SpaceReserve` grew whenever the space for one start remained, and ignored `min_free_disk_bytes`.
- **Fix:** It grows only if that space remains above the minimum.
- **Cost:** A volume that is already that full gets no reserve.
- **Test:** `SpaceReserveTest`.
