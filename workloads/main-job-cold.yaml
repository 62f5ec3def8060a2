# The main job on cold data. Run it with --storage-memory 32m --warm-up 40: each node then holds 3.5 GB of keys and values,
# about 100 times its storage memory. With --key-scale 0.5 --storage-memory 16m the ratio is the same.
name: main-job-cold
seed: 4
duration_s: 180
users: 200000
rate_ops_s: 48000
roaming_fraction: 0.001
keyspaces:
  - name: listings
    keys: 5600000
    weight: 0.50
    read_fraction: 0.96
    delete_fraction: 0.02
    value_bytes: {median: 1200, p99: 8000, format: json}
    distribution: {type: zipf, theta: 0.99}
    locality: 0.7
  - name: carts
    keys: 2800000
    weight: 0.20
    read_fraction: 0.70
    delete_fraction: 0.15
    value_bytes: {median: 250, p99: 2000, format: json}
    distribution: {type: zipf, theta: 0.7}
    locality: 0.95
  - name: messages
    keys: 4200000
    weight: 0.20
    read_fraction: 0.75
    delete_fraction: 0.01
    value_bytes: {median: 200, p99: 2000, format: json}
    distribution: {type: latest, theta: 0.9, new_keys: 600000}
    locality: 0.8
  - name: orders
    keys: 1400000
    weight: 0.10
    read_fraction: 0.80
    delete_fraction: 0.0
    value_bytes: {median: 600, p99: 3000, format: json}
    distribution: {type: latest, theta: 0.9, new_keys: 250000}
    locality: 0.9
chains:
  - {first: messages, second: listings, weight: 0.002}
faults:
  - {at_s: 60, for_s: 60, action: power_loss, target: "group:power-na"}
  - {at_s: 60, for_s: 60, action: power_loss, target: "group:fiber-eu"}
