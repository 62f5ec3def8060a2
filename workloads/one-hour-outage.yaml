# The main job's traffic on 10 million keys at 4,000 operations a second for each of 12 nodes, with both large failure
# groups down for an hour.
name: one-hour-outage
seed: 61
duration_s: 3740
users: 200000
rate_ops_s: 48000
roaming_fraction: 0.001
keyspaces:
  - name: listings
    keys: 4000000
    weight: 0.50
    read_fraction: 0.96
    delete_fraction: 0.02
    value_bytes: {median: 1200, p99: 8000}
    distribution: {type: zipf, theta: 0.99}
    locality: 0.7
  - name: carts
    keys: 2000000
    weight: 0.20
    read_fraction: 0.70
    delete_fraction: 0.15
    value_bytes: {median: 250, p99: 2000}
    distribution: {type: zipf, theta: 0.7}
    locality: 0.95
  - name: messages
    keys: 3000000
    weight: 0.20
    read_fraction: 0.75
    delete_fraction: 0.01
    value_bytes: {median: 200, p99: 2000}
    distribution: {type: latest, theta: 0.9}
    locality: 0.8
  - name: orders
    keys: 1000000
    weight: 0.10
    read_fraction: 0.80
    delete_fraction: 0.0
    value_bytes: {median: 600, p99: 3000}
    distribution: {type: latest, theta: 0.9}
    locality: 0.9
chains:
  - {first: messages, second: listings, weight: 0.002}
faults:
  - {at_s: 20, for_s: 3600, action: power_loss, target: "group:power-na"}
  - {at_s: 20, for_s: 3600, action: power_loss, target: "group:fiber-eu"}
