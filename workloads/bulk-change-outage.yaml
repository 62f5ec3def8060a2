# About as many keys change in this outage as in that of one-hour-outage.yaml: 7 of 10 million. It has only writes, each to
# another key, and after the heal they continue at the main job's rate. Run it with --storage-memory 64m --warm-up 10.
name: bulk-change-outage
seed: 62
duration_s: 200
users: 200000
rate_ops_s: 48000
keyspaces:
  - name: listings
    keys: 4000000
    weight: 0.15
    read_fraction: 0
    delete_fraction: 0.02
    value_bytes: {median: 1200, p99: 8000, format: json}
    distribution: {type: latest, theta: 0.9}
    locality: 0.7
  - name: carts
    keys: 2000000
    weight: 0.26
    read_fraction: 0
    delete_fraction: 0.15
    value_bytes: {median: 250, p99: 2000, format: json}
    distribution: {type: latest, theta: 0.9}
    locality: 0.95
  - name: messages
    keys: 3000000
    weight: 0.44
    read_fraction: 0
    delete_fraction: 0.01
    value_bytes: {median: 200, p99: 2000, format: json}
    distribution: {type: latest, theta: 0.9}
    locality: 0.8
  - name: orders
    keys: 1000000
    weight: 0.15
    read_fraction: 0
    delete_fraction: 0
    value_bytes: {median: 600, p99: 3000, format: json}
    distribution: {type: latest, theta: 0.9}
    locality: 0.9
phases:
  - {at_s: 155, rate_multiplier: 0.14}
faults:
  - {at_s: 5, for_s: 150, action: power_loss, target: "group:power-na"}
  - {at_s: 5, for_s: 150, action: power_loss, target: "group:fiber-eu"}
