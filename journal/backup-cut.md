# A backup at one causal cut

This method now serves only feature level 4. [Backups by the nodes](backup-repositories.md) has its successor.

## Problem

The store keeps only the newest settled version of a key, and a copy takes far longer than versions stay unsettled. A plain
scan of each shard is not causally consistent: it can have a listing's edit without the message before it.

## Options

Only the last one was built.

| option | why not |
| --- | --- |
| stop settling for the whole copy | the unsettled table fills within seconds and refuses writes |
| a storage snapshot on each node at the cut | pins obsolete files for hours, and has to cover the row cache, which is outside the engine |
| passes over the change index, then a short hold | chosen: it needs only the cursor that catch-up already uses |

A write's position is above those of its dependencies, so "all committed writes up to T" is causally closed. Passes may be fuzzy
as long as none yields a write above T and together they miss none below it.

## Details that the first sketch had wrong

- The next pass cannot start at the settle frontier. Settling is batched, so writes below that frontier may reach the store after
  the cursor has opened. It starts at the position up to which the replicas have in fact settled.
- T is not guessed from a clock. Each source stops settling at a position of its own and reports it; T is the highest.
- The hold is not trusted. It can time out, and a transfer from a peer can raise the settle frontier past it. That frontier only
  grows, so one comparison with T after the last pass proves the cut. After a failure the passes still count toward a later T.
- A cursor may repeat a key, in any order. The parts are therefore merged by an external sort, so that a restore is a plain stream
  of puts with no state.

## Evidence

`BackupTest` records read-then-write chains over four sites, restores a backup from the middle of that load, and gives the restored
values to the checker as one snapshot. A mixture of that cut and the final state fails the same check. Removing the bound on
unsettled writes, the retention of tombstones or the hold each makes a test fail.

One run on a shared 32-core machine at a load average of about 90, with 12 sites and WAN delays: 197,973 items (194 MB) were backed
up in 28 s beside 10,000 operations a second, and restored over TLS in 35 s. Exports of the backup and of the restored cluster were
identical. The machine was too busy to measure the backup's effect on latency.

## Details: Directories

| file | contents |
| --- | --- |
| `manifest.json` | `format_version`, `cluster_id`, `cut_position`, `regions_by_keyspace`, each shard's `purge_horizons`, each part's item count, homes, size and SHA-256, and `checksum`: the SHA-256 of all other fields. Backups of earlier releases have no `checksum` |
| `part-NNNNN.bin` | keys, versions, values and tombstones in key order, in blocks with a CRC-32C each |
