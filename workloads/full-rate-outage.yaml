# The main job at 4 million operations a second, for separate machines. The outage is just long enough for over 60 million
# distinct sessions to rebind.
name: full-rate-outage
seed: 4
duration_s: 68
users: 8000000
rate_ops_s: 4000000
roaming_fraction: 0.001
displaced_sessions: 61000000
keyspaces:
  - name: listings
    keys: 1600000
    weight: 0.50
    read_fraction: 0.96
    delete_fraction: 0.02
    value_bytes: {median: 1200, p99: 8000}
    distribution: {type: zipf, theta: 0.99}
    locality: 0.7
  - name: carts
    keys: 800000
    weight: 0.20
    read_fraction: 0.70
    delete_fraction: 0.15
    value_bytes: {median: 250, p99: 2000}
    distribution: {type: zipf, theta: 0.7}
    locality: 0.95
  - name: messages
    keys: 1200000
    weight: 0.20
    read_fraction: 0.75
    delete_fraction: 0.01
    value_bytes: {median: 200, p99: 2000}
    distribution: {type: latest, theta: 0.9}
    locality: 0.8
  - name: orders
    keys: 400000
    weight: 0.10
    read_fraction: 0.80
    delete_fraction: 0.0
    value_bytes: {median: 600, p99: 3000}
    distribution: {type: latest, theta: 0.9}
    locality: 0.9
chains:
  - {first: messages, second: listings, weight: 0.002}
faults:
  - {at_s: 5, for_s: 37, action: power_loss, target: "group:power-na"}
  - {at_s: 5, for_s: 37, action: power_loss, target: "group:fiber-eu"}
