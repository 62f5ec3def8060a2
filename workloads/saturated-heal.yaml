# A closed loop through the outage of one of three nodes. Run it with --topology workloads/three-sites.yaml, one CPU for each node
# (--cpus), --heap 1g, --storage-memory 768m and --warm-up 5.
name: saturated-heal
seed: 9
duration_s: 70
users: 20000
rate_ops_s: 0
keyspaces:
  - name: items
    keys: 1000000
    weight: 1.0
    read_fraction: 0.70
    delete_fraction: 0.02
    value_bytes: {median: 200, p99: 1000}
    distribution: {type: uniform}
    locality: 0.9
faults:
  - {at_s: 1, for_s: 24, action: kill, target: "site:site3"}
