# Collecting the cluster's status

## Problem

Any node serves a status page that refreshes every second. It must stay cheap with 1,000 nodes and many viewers, and work best
when part of the cluster does not answer.

## Options

These were compared by counting messages, not by building each one.

| option | cost with 1,000 nodes at 12 sites | verdict |
| --- | --- | --- |
| the browser polls every node | 1,000 requests per viewer and second; needs a route to every node | no |
| the serving node polls every node | 1,000 connections, most across the WAN | no |
| add traffic and progress to the frontier reports | paid every tick with nobody looking, on the path that settles versions | no |
| two levels on demand: one node per site, then its site | 11 WAN calls and 83 local ones at the busiest node | chosen |

Every level reuses a result for 0.9 s, so a node takes about one sample a second however many viewers there are. The document
has one entry per site and at most 24 problem nodes: under 6 KB with 420 of 1,008 nodes down (`StatusBuilderTest`).

A site that lost power sends no reset, so a call to it only times out. Waiting the full 3 s on every refresh would freeze the
page during the very outage that it is for. A site whose last call failed gets 0.4 s, and its call goes on in the background.
A node whose summary is late still counts as serving if the observer's frontier lists it.

## Details: Metrics

| metric | watch for |
| --- | --- |
| `get_latency_seconds`, `scan_latency_seconds`, `write_latency_seconds` | histograms of the time within the node; a write includes a round trip to another site |
| `transactions_total{type}`, `transaction_latency_seconds` | `INDETERMINATE` follows a change of leader; `REEVALUATED` counts those that raced a plain write |
| `refusals_total{cause}` | refusals by [error code](../docs/errors.md). The client retries at other replicas, so most never reach the application |
| `frontier_lag_seconds` | normally a little above the longest round trip. Versions settle only behind the frontier |
| `capped_origins`, `live_nodes` | the nodes that the frontier has passed, and those that take part in it |
| `unsettled_versions`, `unsettled_bytes` | writes are refused at `unsettled_limit_bytes` |
| `replication_lag_seconds`, `peer_unsent_bytes`, `replicas_catching_up` | the replication backlog |
| `damaged_ranges`, `storage_damaged_files_total` | the key ranges that await repair; the damaged files found since the start |
| `storage_ingested_bytes_total` | the progress of a rebuild or a move, before compression |
| `shard_lost{shard}` | 1 while the shard refuses keys whose newest writes may be lost |
| `unmet_requirements` | keys that are refused because the only copies of a write are down |
| `log_stall_seconds`, `storage_free_disk_bytes` | a stalled or full disk |
| `loop_stall_seconds_total`, `slow_requests_total` | a [slow node](../docs/monitoring.md#slow-nodes-and-hot-keys) |
| `loop_iteration_seconds` | the rate of its sum is the share of time for which the protocol thread is busy |
| `silent_nodes{reason}` | at voters: nodes from which nobody hears, by what their [replacement](../docs/topology-changes.md#automatic-replacement) waits for |
| `control_leader`, `control_missing_voters` | whether topology changes are possible, and with how much redundancy |
| `certificate_expiry_timestamp_seconds`, `security_reload_failed{files}`, `tls_failures_total` | a certificate near its end, rejected security files, and failed handshakes |
| `events_total{type}` | changes of condition, which the log describes |
| `node_info{site,index,node_id,cluster_id}` | labels to join other series with |
